package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/units"
)

// parsedFlag is a pflag.Value that stores the result of a parser.
type parsedFlag[T any] struct {
	target   *T
	parse    func(string) (T, error)
	typeName string
	text     string
}

func (f *parsedFlag[T]) String() string { return f.text }
func (f *parsedFlag[T]) Type() string   { return f.typeName }

func (f *parsedFlag[T]) Set(text string) (err error) {
	f.text = text
	*f.target, err = f.parse(text)
	return err
}

// addParsedFlag defines a flag. An empty defaultText leaves *target unchanged.
func addParsedFlag[T any](command *cobra.Command, value parsedFlag[T], name, defaultText, usage string) {
	if defaultText != "" {
		if err := value.Set(defaultText); err != nil {
			panic(fmt.Sprintf("default of flag --%s: %v", name, err))
		}
	}
	command.Flags().Var(&value, name, usage)
}

func addSizeFlag(command *cobra.Command, target *uint64, name, defaultText, usage string) {
	addParsedFlag(command, parsedFlag[uint64]{target: target, parse: units.ParseSize, typeName: "SIZE"}, name, defaultText, usage)
}

func addRateFlag(command *cobra.Command, bitsPerSecond *uint64, name, defaultText, usage string) {
	addParsedFlag(command, parsedFlag[uint64]{target: bitsPerSecond, parse: units.ParseRate, typeName: "RATE"}, name, defaultText, usage)
}

func addDurationFlag(command *cobra.Command, target *time.Duration, name, defaultText, usage string) {
	addParsedFlag(command, parsedFlag[time.Duration]{target: target, parse: units.ParseDuration, typeName: "DURATION"}, name, defaultText, usage)
}

func addRetentionFlag(command *cobra.Command, target *time.Duration, name, defaultText, usage string) {
	addParsedFlag(command, parsedFlag[time.Duration]{target: target, parse: units.ParseRetention, typeName: "DURATION"}, name, defaultText, usage)
}

func addValidityFlag(command *cobra.Command, target *time.Duration, usage string) {
	addParsedFlag(command, parsedFlag[time.Duration]{target: target, parse: units.ParseValidity, typeName: "DURATION"}, "validity", "365d", usage)
}

func addInstantFlag(command *cobra.Command, target *units.Instant, name, usage string) {
	parse := func(text string) (units.Instant, error) { return units.ParseInstant(text, units.LoadLocalZone) }
	addParsedFlag(command, parsedFlag[units.Instant]{target: target, parse: parse, typeName: "TIME"}, name, "", usage)
}

// requireFlags makes the absence of any of the named flags a usage error.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

// acceptNames accepts the positional arguments that count accepts, if all are valid names.
func acceptNames(count cobra.PositionalArgs) cobra.PositionalArgs {
	return func(command *cobra.Command, names []string) error {
		if err := count(command, names); err != nil {
			return fmt.Errorf("%s: %w", command.UseLine(), err)
		}
		for _, name := range names {
			if err := id.ValidateName(name); err != nil {
				return err
			}
		}
		return nil
	}
}

// acceptNamesOrSelector accepts volume names if *selector is empty, and otherwise no argument.
func acceptNamesOrSelector(selector *string) cobra.PositionalArgs {
	return acceptNames(func(_ *cobra.Command, names []string) error {
		if (len(names) == 0) == (*selector == "") {
			return newUsageError("give either volume names or --selector")
		}
		return nil
	})
}
