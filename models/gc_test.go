package models

import "testing"

func TestGCModel(t *testing.T) {
	checkModel(t, "gc.pml", []configuration{{
		name: "two cycles",
		mutations: []string{
			"SKIP_STAMP_RAISE", "SKIP_STAMP_RECHECK", "SKIP_HASH_LOCK", "SKIP_FLOOR_CHECK", "SKIP_PIN", "SKIP_PIN_CHECK",
			"READ_ROOTS_BEFORE_FLOOR", "READ_ROOTS_AT_TWO_REVISIONS",
			"SWEEP_AFTER_RESTART", "SWEEP_NEW_PARTITIONS", "SWEEP_WITH_INCOMPLETE_MARKS",
		},
	}})
}
