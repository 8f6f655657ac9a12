package blockstore

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
)

// ruleScenarios has, for each seeded defect, a scenario that returns a violation if and only if the defect is enabled.
var ruleScenarios = map[defect.Name]func(t *testing.T, fs *vfs.MemFS, store *Store, blocks []block.Block) error{
	defect.SkipPackSync: func(t *testing.T, fs *vfs.MemFS, _ *Store, blocks []block.Block) error {
		return checkBlocks(openAfterPowerLoss(t, fs), blocks, 1)
	},
	defect.SkipStampRaise: func(t *testing.T, fs *vfs.MemFS, store *Store, blocks []block.Block) error {
		putBlocks(t, store, blocks, 2)
		return checkBlocks(openAfterPowerLoss(t, fs), blocks, 2)
	},
	defect.SkipStampRecheck: func(t *testing.T, _ *vfs.MemFS, store *Store, blocks []block.Block) error {
		_, err := store.Sweep(t.Context(), AllHashes, 2, func(Entry) (bool, error) {
			return false, store.Put(t.Context(), blocks[:1], 2, PutOptions{})
		})
		require.NoError(t, err)
		require.Len(t, listMissing(t, store, blocks[1:], 0), len(blocks)-1)
		return checkBlocks(store, blocks[:1], 2)
	},
	defect.TrustStoredCopy: func(t *testing.T, _ *vfs.MemFS, store *Store, blocks []block.Block) error {
		corruptRecord(t, store, blocks[0].Hash, recordHeaderSize+7)
		corruptRecord(t, store, blocks[1].Hash, 3)
		putBlocks(t, store, blocks, 1)
		return checkBlocks(store, blocks, 1)
	},
	defect.RebuildLowersStamps: func(t *testing.T, _ *vfs.MemFS, store *Store, blocks []block.Block) error {
		store.engine.appenders.sealPacks(store.engine.packs.listPacks())
		putBlocks(t, store, blocks, 7)
		require.NoError(t, rewriteAllGarbage(t.Context(), store)) // Removes the pack of stamp records.
		rebuildIndex(t, store)
		return checkBlocks(store, blocks, 7)
	},
	defect.SkipRelocatedRead: func(t *testing.T, fs *vfs.MemFS, store *Store, blocks []block.Block) error {
		require.NoError(t, store.Close())
		var injector faultInjector
		store = openStore(t, makeConfig(injector.wrapFS(fs)))
		dropBlocks(t, store, blocks[1:], 1)
		injector.setFunction(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt { // The first read is the index read of the get.
				injector.setFunction(nil)
				require.NoError(t, rewriteAllGarbage(t.Context(), store))
			}
			return nil
		})
		// GetMany repeats a failed read once anyway, so one relocation would not reveal the defect.
		return errors.Join(store.Verify(blocks[0].Hash), checkBlocks(store, blocks[:1], 1))
	},
	defect.RemovePackBeforeCheckpoint: func(t *testing.T, fs *vfs.MemFS, store *Store, blocks []block.Block) error {
		store.engine.appenders.sealPacks(store.engine.packs.listPacks())
		putBlocks(t, store, blocks, 7)
		require.NoError(t, rewriteAllGarbage(t.Context(), store))
		return checkBlocks(openAfterPowerLoss(t, fs), blocks, 7)
	},
}

func openAfterPowerLoss(t testingT, fs *vfs.MemFS) *Store {
	return openStore(t, makeConfig(fs.CrashClone(vfs.CrashCloneCfg{})))
}

func runRuleScenario(t *testing.T, name defect.Name) error {
	fs, blocks := vfs.NewCrashableMem(), makeBlocks(0, 40)
	store := openStore(t, makeConfig(fs))
	putBlocks(t, store, blocks, 1)
	return ruleScenarios[name](t, fs, store, blocks)
}

func TestSafetyRulesHold(t *testing.T) {
	for name := range ruleScenarios {
		t.Run(string(name), func(t *testing.T) { require.NoError(t, runRuleScenario(t, name)) })
	}
}
