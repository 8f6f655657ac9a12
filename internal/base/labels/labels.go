// Package labels validates volume labels and selects volumes by them.
//
// Invariant: no key or value contains a character of the selector syntax.
package labels

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// MaxCount is the largest number of labels on one volume.
const MaxCount = 32

// ErrInvalid is returned for a malformed label or selector.
var ErrInvalid = errors.New("invalid label")

const (
	keySyntax   = `[A-Za-z0-9][\w./-]{0,252}`
	valueSyntax = `[\w./-]{0,253}`
)

var (
	labelPattern = regexp.MustCompile(`^` + keySyntax + `=` + valueSyntax + `$`)
	termPattern  = regexp.MustCompile(`^\s*(` + keySyntax + `)\s*(?:(==?|!=)\s*(` + valueSyntax + `)\s*)?$`)
)

// Validate checks the number, keys and values of labels.
func Validate(labels map[string]string) error {
	if len(labels) > MaxCount {
		return fmt.Errorf("%w set: %d labels exceed the limit of %d", ErrInvalid, len(labels), MaxCount)
	}
	for key, value := range labels {
		if label := key + "=" + value; !labelPattern.MatchString(label) {
			return fmt.Errorf("%w %.600q: use at most 253 letters, digits, '_', '.', '/' and '-' each in the key and the value, "+
				"and start the key with a letter or digit", ErrInvalid, label)
		}
	}
	return nil
}

// Format returns labels as a selector that matches them, sorted by key.
func Format(labels map[string]string) string {
	var terms []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		terms = append(terms, key+"="+labels[key])
	}
	return strings.Join(terms, ",")
}

// Selector is a conjunction of terms. The zero value matches everything.
type Selector struct{ terms []term }

type term struct{ key, operator, value string }

// ParseSelector parses comma-separated terms KEY=VALUE, KEY!=VALUE or KEY.
func ParseSelector(text string) (Selector, error) {
	var selector Selector
	if text == "" {
		return selector, nil
	}
	for termText := range strings.SplitSeq(text, ",") {
		match := termPattern.FindStringSubmatch(termText)
		if match == nil {
			return Selector{}, fmt.Errorf("%w selector: term %.600q is not KEY=VALUE, KEY!=VALUE or KEY", ErrInvalid, termText)
		}
		if len(selector.terms) == MaxCount {
			return Selector{}, fmt.Errorf("%w selector: it has more than %d terms", ErrInvalid, MaxCount)
		}
		selector.terms = append(selector.terms, term{key: match[1], operator: match[2], value: match[3]})
	}
	return selector, nil
}

// RequiresValue reports whether all matching labels have one value for key.
func (s Selector) RequiresValue(key string) bool {
	return slices.ContainsFunc(s.terms, func(t term) bool { return t.key == key && strings.HasPrefix(t.operator, "=") })
}

// Matches reports whether labels satisfy every term. KEY!=VALUE matches an absent key.
func (s Selector) Matches(labels map[string]string) bool {
	for _, term := range s.terms {
		value, exists := labels[term.key]
		isEqual := exists && (term.operator == "" || value == term.value)
		if isEqual == (term.operator == "!=") {
			return false
		}
	}
	return true
}
