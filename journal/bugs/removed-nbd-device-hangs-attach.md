# A removed NBD device hung the next attach

Found by a model testing kernel NBD devices in a guest. After `varve device remove`, the node started again while the removed device was still mounted. `volume attach --device` and `volume resize` then hung until the unmount.

**Cause.** A disconnected NBD device keeps its label until its last close. The node took it for its device, and offered it a socket without end.

**Fix.** After a failed offer, the node sends a reconfiguration that changes nothing. If the driver refuses that with `EINVAL` too, the device is disconnected, and the attach creates a new one. Any other error repeats the offer as before. Both devices then have one label, so a start queries those that share a key, and ignores the disconnected ones.

**Cost:** one child process per failed offer.

**Test:** `TestRemovedDeviceIsReplacedWhileItIsOpen`. It shows the bug only with kernel NBD, as in the guest of `test/devices/kernelnbd`.
