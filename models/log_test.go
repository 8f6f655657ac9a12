package models

import "testing"

func TestLogModel(t *testing.T) {
	checkModel(t, "log.pml", []configuration{
		{name: "three of five", defines: []string{"QUORUM=3", "MEMBERS=5", "RESTARTS=3", "ATOMIC_SYNC"}},
		{
			name:    "three of four",
			defines: []string{"QUORUM=3", "MEMBERS=4", "RESTARTS=3"},
			mutations: []string{
				"ACKNOWLEDGE_BELOW_QUORUM", "SKIP_SEAL", "SEAL_TOO_FEW", "SEAL_REPLY_BEFORE_SYNC",
				"ACCEPT_AFTER_RESTART", "TRUST_RESTARTED_MEMBERS", "SKIP_TAIL_COPY",
			},
		},
		{name: "three of three", defines: []string{"QUORUM=3", "MEMBERS=3", "RESTARTS=3"}},
		// The remaining instances use a quorum of two out of three, to stay small.
		{name: "two records", defines: []string{"RECORDS=2"}},
		{name: "competing recoveries", defines: []string{"RECOVERIES=2"}, mutations: []string{"SKIP_REVISION_CHECK"}},
		{
			name:      "segment switch",
			defines:   []string{"SEGMENTS=2", "ATOMIC_SYNC"},
			mutations: []string{"COUNT_COPIES_ACROSS_SEGMENTS", "PREFIX_FROM_NEWEST_SEGMENT"},
		},
		{
			name:      "reads",
			defines:   []string{"SEGMENTS=2", "READS=1", "RESTARTS=0"},
			mutations: []string{"COUNT_EARLIER_REPLIES", "CONFIRM_WITH_OLD_SEGMENT"},
		},
	})
}
