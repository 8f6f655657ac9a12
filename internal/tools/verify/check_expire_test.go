package verify

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
)

func TestExpireDropsExactlyTheInstantsBetweenItsBounds(t *testing.T) {
	refused, unknown := codes.OutOfRange.String(), codes.DeadlineExceeded.String()
	for name, test := range map[string]struct {
		instant, expireSentAt   Time
		expireCode, restoreCode string
		isViolation             bool
	}{
		"dropped instant is refused":                {instant: 11, expireSentAt: 30, restoreCode: refused},
		"first dropped instant is accepted":         {instant: 11, expireSentAt: 30, isViolation: true},
		"last dropped instant is accepted":          {instant: 19, expireSentAt: 30, isViolation: true},
		"lower bound is refused":                    {instant: 10, expireSentAt: 30, restoreCode: refused, isViolation: true},
		"upper bound is refused":                    {instant: 20, expireSentAt: 30, restoreCode: refused, isViolation: true},
		"instant is refused before the expire":      {instant: 11, expireSentAt: 60, restoreCode: refused, isViolation: true},
		"instant is accepted before the expire":     {instant: 11, expireSentAt: 60},
		"instant is refused after a failed expire":  {instant: 11, expireSentAt: 30, expireCode: unknown, restoreCode: refused},
		"instant is accepted after a failed expire": {instant: 11, expireSentAt: 30, expireCode: unknown},
	} {
		t.Run(name, func(t *testing.T) {
			b := newRecordBuilder()
			for _, sentAt := range []Time{30, 40, 60} {
				switch sentAt {
				case test.expireSentAt:
					b.addOperation(sentAt, sentAt+1, Request{Kind: KindExpire, From: 10, To: 20}).Code = test.expireCode
				case 40:
					b.addRestore(sentAt, test.instant, nil).Code = test.restoreCode
				}
			}
			var expected []Promise
			if test.isViolation {
				expected = []Promise{PromiseRetention}
			}
			require.Equal(t, expected, listViolatedPromises(t, 0, b.Record))
		})
	}
}

func TestCloneOfAnExpiredInstantIsAViolation(t *testing.T) {
	b := newRecordBuilder()
	b.addOperation(30, 31, Request{Kind: KindExpire, From: 10, To: 20})
	b.addClone(40, 41, nil).Instant = 15
	require.Equal(t, []Promise{PromiseRetention}, listViolatedPromises(t, 0, b.Record))
}
