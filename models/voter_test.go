package models

import "testing"

func TestVoterModel(t *testing.T) {
	checkModel(t, "voter.pml", []configuration{{
		name:      "start on a copy",
		mutations: []string{"SKIP_FENCING", "SKIP_PROPAGATION", "SKIP_BARRIER"},
	}, {
		name:      "cold start",
		defines:   []string{"COLD"},
		mutations: []string{"SKIP_FENCING", "REGISTER_AFTER_SURVEY"},
	}, {
		name:      "cold start after a replacement",
		defines:   []string{"REPLACEMENT"},
		mutations: []string{"SKIP_RELEASE", "TRUST_ANY_MARKER"},
	}})
}
