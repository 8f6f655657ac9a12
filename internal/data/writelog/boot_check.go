package writelog

import (
	"fmt"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/logstore"
)

// VerifyBoot is transport.Config.VerifyLegacyBoot. It seals segment 0, which never exists. That
// changes nothing, and the reply is complete only from the process boot.
func VerifyBoot(call transport.CallFunc, boot id.Boot) error {
	var state logstore.SealState
	if err := call(sealMethod, sealRequest{Boot: boot}, &state); err != nil {
		return fmt.Errorf("verify boot ID: %w", err)
	}
	if state.Integrity != logstore.IntegrityComplete {
		return fmt.Errorf("a process of release 0.1.0 answers at its address, but not with the registered boot ID %s", boot)
	}
	return nil
}
