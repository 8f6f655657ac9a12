package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/hint"
	"github.com/varve-storage/varve/internal/base/units"
)

// newHintWriter adds the selected cluster to the commands in the text that goes to output.
func (app *application) newHintWriter(output io.Writer) io.Writer {
	return hint.Writer{Output: output, GetClusterName: func() string {
		name, _ := app.selectedName.Load().(string)
		return name
	}}
}

// printResult prints result as JSON if --json is set. Otherwise it calls
// printText with a writer that aligns tab-separated columns.
func (app *application) printResult(result any, printText func(io.Writer)) error {
	if !app.jsonOutput {
		table := tabwriter.NewWriter(app.newHintWriter(app.stdout), 0, 0, 2, ' ', 0)
		printText(table)
		return table.Flush()
	}
	if message, ok := result.(proto.Message); ok {
		result = convertMessage(message)
	}
	encoder := json.NewEncoder(app.newHintWriter(app.stdout))
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(result)
}

// convertMessages converts API messages to a value that encodes as a JSON array, never as null.
func convertMessages[Message proto.Message](messages []Message) []any {
	converted := make([]any, len(messages))
	for index, message := range messages {
		converted[index] = convertMessage(message)
	}
	return converted
}

// convertMessage converts an API message to a value for encoding/json. Unlike
// protojson, it keeps 64-bit integers as numbers and times at nine fractional digits.
func convertMessage(message proto.Message) any {
	reflected := message.ProtoReflect()
	if !reflected.IsValid() {
		return nil
	}
	switch typed := message.(type) {
	case *timestamppb.Timestamp:
		return formatTime(typed)
	case *durationpb.Duration:
		return units.FormatDuration(typed.AsDuration())
	}
	object := map[string]any{}
	fields := reflected.Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); field.ContainingOneof() == nil || reflected.Has(field) {
			object[field.TextName()] = convertValue(reflected.Get(field))
		}
	}
	return object
}

func convertValue(value protoreflect.Value) any {
	switch typed := value.Interface().(type) {
	case protoreflect.Message:
		return convertMessage(typed.Interface())
	case protoreflect.List:
		elements := make([]any, typed.Len())
		for index := range elements {
			elements[index] = convertValue(typed.Get(index))
		}
		return elements
	case protoreflect.Map:
		object := map[string]any{}
		for key, element := range typed.Range {
			object[key.String()] = convertValue(element)
		}
		return object
	default:
		return typed
	}
}

func formatTime(timestamp *timestamppb.Timestamp) string {
	return clock.FromTime(timestamp.AsTime()).String()
}

func formatBoolean(value bool) string {
	if value {
		return "yes"
	}
	return "no"
}

// printList prints items under a heading, or nothing if there are none.
func printList(w io.Writer, heading string, items []string) {
	if len(items) > 0 {
		fmt.Fprintf(w, "\n%s:\n  %s\n", heading, strings.Join(items, "\n  "))
	}
}
