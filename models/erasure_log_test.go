package models

import "testing"

func TestErasureLogModel(t *testing.T) {
	checkModel(t, "erasure_log.pml", []configuration{{
		name: "three of five fragments",
		mutations: []string{
			"ACKNOWLEDGE_FOUR_FRAGMENTS", "ACKNOWLEDGE_MIXED_QUORUM", "TRUST_RESTARTED_MEMBERS", "INCLUDE_ANY_FRAGMENT", "COUNT_FRAGMENTS_AS_COPIES",
		},
	}})
}
