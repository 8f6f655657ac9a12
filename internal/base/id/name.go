package id

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// ErrInvalidName is returned for a name that ValidateName rejects.
var ErrInvalidName = errors.New("invalid name")

var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{0,252}$`)

// ValidateName checks the name of a cluster, node, zone, volume or snapshot.
// A valid name is safe as a path element and as a command-line argument.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%w %.300q: use 1 to 253 lower-case letters, digits, '-' and '.', starting with a letter or digit",
			ErrInvalidName, name)
	}
	return nil
}

// GetNameStem returns name without a suffix of a dot and digits.
func GetNameStem(name string) string {
	withoutDigits := strings.TrimRight(name, "0123456789")
	if stem, hasDot := strings.CutSuffix(withoutDigits, "."); hasDot && withoutDigits != name {
		return stem
	}
	return name
}
