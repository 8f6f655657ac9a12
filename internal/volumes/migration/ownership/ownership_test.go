package ownership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

func TestDecideOwner(t *testing.T) {
	record := catalog.Volume{ID: 1, PublishedTime: 100}
	own := Copy{Cluster: "a", Volume: 1, Epoch: 2, Leaving: catalog.UnconfirmedMove, hasDeparted: true}
	later := func(edit func(*Copy)) []Copy {
		other := Copy{Cluster: "b", Volume: 2, Epoch: 3, ImportedTime: 100}
		edit(&other)
		return []Copy{other}
	}
	for name, test := range map[string]struct {
		evidence Evidence
		expected Verdict
	}{
		"no other evidence":               {Evidence{}, VerdictOwn},
		"its own arrival":                 {Evidence{ImportedEpoch: 2, Destinations: []string{"a"}}, VerdictOwn},
		"an equal epoch arrived at b":     {Evidence{ImportedEpoch: 2, Destinations: []string{"a", "b"}}, VerdictRename},
		"a higher epoch without a copy":   {Evidence{ImportedEpoch: 3, Destinations: []string{"b"}}, VerdictRename},
		"an undecided offer":              {Evidence{UndecidedEpoch: 3}, VerdictUnproved},
		"an older unconfirmed copy":       {Evidence{Copies: later(func(c *Copy) { c.Epoch, c.Leaving = 1, catalog.UnconfirmedMove })}, VerdictOwn},
		"an older leaving copy":           {Evidence{Copies: later(func(c *Copy) { c.Epoch, c.Leaving = 1, 7 })}, VerdictUnproved},
		"an older confirmed copy":         {Evidence{Copies: later(func(c *Copy) { c.Epoch = 1 })}, VerdictRename},
		"an equal unconfirmed copy":       {Evidence{Copies: later(func(c *Copy) { c.Epoch, c.ImportedTime, c.Leaving = 2, 0, catalog.UnconfirmedMove })}, VerdictUnproved},
		"a complete later copy":           {Evidence{Copies: later(func(*Copy) {})}, VerdictRemove},
		"an incomplete later copy":        {Evidence{Copies: later(func(c *Copy) { c.IsIncomplete = true })}, VerdictRename},
		"a hydration through a loss":      {Evidence{Copies: later(func(c *Copy) { c.IsHydrating = true }), IncompleteEpoch: 3}, VerdictRename},
		"a later copy of an older state":  {Evidence{Copies: later(func(c *Copy) { c.ImportedTime = 99 })}, VerdictRename},
		"a later copy with a lost window": {Evidence{Copies: later(func(c *Copy) { c.AmbiguousTimes = []clock.Interval{{Earliest: 50, Latest: 60}} })}, VerdictRename},
	} {
		test.evidence.Copies = append(test.evidence.Copies, own)
		require.Equal(t, test.expected, test.evidence.DecideOwner("a", record).Verdict, name)
	}
}
