# Accepting inexact times hid later writes

Found by a model testing clock steps. All clocks were a day ahead for 6 s while a volume was written. After the correction and `volume salvage --accept-inexact-times`, a view of an instant after that command lacked a write acknowledged before the instant.

**Cause.** The flag removed all ambiguous ranges, including the part up to the volume's last stamp on the next day. The writer remembers that range, and kept acknowledging writes before their stamps.

**Fix.** The flag removes only the instants up to the command. Later ones stay refused until the command is repeated. Making the writer record the range again was rejected: it would need a fence or a catalog read before each acknowledgement.

**Test:** `TestSalvageAcceptsNoLaterInexactTimes`.
