package labels

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSelectorMatches(t *testing.T) {
	labels := map[string]string{"team": "shop", "example.com/empty": ""}
	for text, expected := range map[string]bool{
		"": true, "team": true, "team=shop": true, "team == shop , example.com/empty=": true, "tier!=web": true, "team!=ads": true,
		"tier": false, "tier=": false, "team=Shop": false, "team!=shop": false, "team=shop,tier": false,
	} {
		selector, err := ParseSelector(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, selector.Matches(labels), text)
	}
}

func TestMalformedSelectorIsRejected(t *testing.T) {
	for _, text := range []string{" ", ",", "team=shop,", "=shop", "team=a=b", "team in (a)", strings.Repeat("a,", MaxCount) + "a"} {
		_, err := ParseSelector(text)
		require.ErrorIs(t, err, ErrInvalid, text)
	}
}

func TestValidateRejectsInvalidLabels(t *testing.T) {
	tooMany := map[string]string{}
	for index := range MaxCount + 1 {
		tooMany[strconv.Itoa(index)] = ""
	}
	for _, labels := range []map[string]string{{"": "a"}, {"a=b": "c"}, {"a": "b,c"}, {"a": "b\n"}, {"a": strings.Repeat("b", 254)}, tooMany} {
		require.ErrorIs(t, Validate(labels), ErrInvalid)
	}
}

func FuzzFormattedLabelsSelectThemselves(f *testing.F) {
	f.Add("example.com/team", "shop-1")
	f.Fuzz(func(t *testing.T, key, value string) {
		labels := map[string]string{key: value}
		selector, err := ParseSelector(Format(labels))
		if Validate(labels) == nil {
			require.NoError(t, err)
			require.True(t, selector.Matches(labels))
			require.False(t, selector.Matches(map[string]string{key: value + "x"}))
		}
	})
}
