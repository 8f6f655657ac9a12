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
		name:      "promotion",
		defines:   []string{"PROMOTE"},
		mutations: []string{"SKIP_PROMOTION_RECORD", "SKIP_DECISION_RECORD"},
	}})
}
