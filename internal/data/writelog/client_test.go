package writelog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSendPolicyValidatesSendCounts(t *testing.T) {
	for _, sendCount := range []int{0, 3, 4, 5} {
		require.NoError(t, SendPolicy{SmallSendCount: sendCount}.Validate())
	}
	for _, sendCount := range []int{-1, 2, 6} {
		require.Error(t, SendPolicy{SmallSendCount: sendCount}.Validate())
	}
}
