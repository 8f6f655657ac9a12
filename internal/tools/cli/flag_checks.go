package cli

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	// launcherCommands are configured by service units and wrapper scripts, which pass an empty value for a
	// default and append flags to override their own. None of their own flags selects data to change.
	launcherCommands = []string{"varve node run", "varve node save-zone", "varve csi", "varve device remove", "varve dev up", "varve bench", "varve bench capacity", "varve verify"}

	errEmptyFlag = errors.New("the value is empty; give one, or omit the flag")

	// pflag reads an integer with a leading zero as octal.
	leadingZerosPattern = regexp.MustCompile(`^([+-]?)0+(\d)`)
	integerTypePattern  = regexp.MustCompile(`^u?int\d*$`)
)

// scalarFlag checks the text of a flag that has one value.
type scalarFlag struct {
	pflag.Value
	name string
	// isOverridable permits an empty value, and a later value that replaces an earlier one.
	isOverridable bool
	previousText  string
}

func (f *scalarFlag) Set(text string) error {
	switch {
	case f.isOverridable:
	case isBlank(text):
		return errEmptyFlag
	case f.previousText == "" || f.previousText == text:
	case f.name == "config" || f.name == "timeout": // A shell alias sets these, and its user overrides them.
	case f.name == "selector":
		text = f.previousText + "," + text
	default:
		return fmt.Errorf("the flag already has the value %q", f.previousText)
	}
	f.previousText = text
	if integerTypePattern.MatchString(f.Type()) {
		text = leadingZerosPattern.ReplaceAllString(text, "$1$2")
	}
	return f.Value.Set(text)
}

// mapFlag refuses two values for one key of a flag with comma-separated KEY=VALUE pairs.
type mapFlag struct {
	pflag.Value
	previousValues map[string]string
}

func (f *mapFlag) Set(text string) error {
	for pair := range strings.SplitSeq(text, ",") {
		key, value, _ := strings.Cut(pair, "=")
		if previous, exists := f.previousValues[key]; exists && previous != value {
			return fmt.Errorf("key %q already has the value %q", key, previous)
		}
		f.previousValues[key] = value
	}
	return f.Value.Set(text)
}

func isBlank(text string) bool { return strings.TrimSpace(text) == "" }

func isLauncher(command *cobra.Command) bool {
	return slices.Contains(launcherCommands, command.CommandPath())
}

// wrapScalarFlags makes the flags that command defines refuse ambiguous values while they are parsed.
func wrapScalarFlags(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		_, isList := flag.Value.(pflag.SliceValue)
		if kind := flag.Value.Type(); kind == "stringToString" {
			flag.Value = &mapFlag{Value: flag.Value, previousValues: map[string]string{}}
		} else if !isList && kind != "bool" {
			flag.Value = &scalarFlag{Value: flag.Value, name: flag.Name, isOverridable: isLauncher(command)}
		}
	})
}

// checkParsedFlags refuses empty lists and list elements. It also marks --FLAG=false as
// not given where that is the default, so that it cannot stand in for a required flag.
func checkParsedFlags(command *cobra.Command, _ []string) (err error) {
	command.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Value.Type() == "bool" && flag.Value.String() == flag.DefValue {
			flag.Changed = false
		}
		if list, isList := flag.Value.(pflag.SliceValue); isList && !isLauncher(command) {
			if elements := list.GetSlice(); len(elements) == 0 || slices.ContainsFunc(elements, isBlank) {
				err = fmt.Errorf("--%s: %w", flag.Name, errEmptyFlag)
			}
		}
	})
	return err
}
