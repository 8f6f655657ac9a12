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
	}, {
		name:    "direct write and handoff",
		defines: []string{"DIRECT_WRITE", "ONE_CYCLE"},
	}, {
		name:    "direct write",
		defines: []string{"DIRECT_WRITE", "NO_HANDOFF"},
		mutations: []string{
			"IGNORE_HOLD", "READ_HOLD_AFTER_ROOTS", "SKIP_HOLD_FLOOR_CHECK", "ADVANCE_HOLD_PAST_LOG",
			"RELEASE_HOLD_BEFORE_PUBLISH", "RELEASE_HOLD_OF_OPEN_LOG", "REOPEN_WITHOUT_HOLD", "SKIP_PUT_AFTER_LOST_HOLD",
			"RENEW_HOLD_WITHOUT_PUT", "RENEW_HOLD_WITH_SAME_ID",
		},
	}})
}
