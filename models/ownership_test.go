package models

import "testing"

func TestOwnershipModel(t *testing.T) {
	checkModel(t, "ownership.pml", []configuration{{
		name:      "restores with unpaired peers",
		defines:   []string{"UNPAIR"},
		mutations: []string{"SKIP_SOURCE_INTENT", "SKIP_DESTINATION_INTENT", "TAKE_UNDECIDED_FOR_ABORTED", "SKIP_REFUSAL_FOR_RESTORED_SOURCE"},
	}, {
		name:      "an abandoned offer, and an owner in the end",
		defines:   []string{"ABANDON"},
		mutations: []string{"KEEP_EPOCH_AT_ABORT"},
	}, {
		name:      "lost records",
		defines:   []string{"LOSE_RECORDS"},
		mutations: []string{"SKIP_SEARCH", "REFUSE_UNRECORDED_OFFER", "ACCEPT_EQUAL_EPOCH"},
	}, {
		name:      "switch-overs and promotions with a source that is given up",
		defines:   []string{"PROMOTE", "UNPAIR"},
		mutations: []string{"SKIP_SUPERSESSION_RECORD"},
	}, {
		name:      "switch-overs and forced promotions",
		defines:   []string{"PROMOTE", "FORCE"},
		mutations: []string{"SKIP_PROMOTION_RECORD", "SKIP_GRANT_RECORD", "SKIP_REVERSE_GRANT", "SKIP_REPLAYED_REVERSAL", "MOVE_AWAY_FROM_STANDBY", "IMPORT_AFTER_PROMOTION", "PROMOTE_STALE_STANDBY"},
	}, {
		name:      "restored grants",
		defines:   []string{"PROMOTE", "STOP_FEED", "RESTORE_COUNT=1"},
		mutations: []string{"FOLLOW_FORMER_COPY", "FOLLOW_CHANGED_COPY", "TAKE_RENAME_FOR_FENCE"},
	}, {
		name:      "a false claim",
		defines:   []string{"CLAIM"},
		mutations: []string{"SKIP_CLAIM_RECORD"},
	}, {
		name:      "a false claim and promotions",
		defines:   []string{"CLAIM", "PROMOTE", "FORCE", "RESTORE_COUNT=1"},
		mutations: []string{"SKIP_OVERRULING"},
	}})
}
