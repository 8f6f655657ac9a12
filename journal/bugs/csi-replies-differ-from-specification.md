# CSI calls returned other codes than the specification's

| Call | Was | Is |
| --- | --- | --- |
| Stage, repeated with other mount flags | OK | ALREADY_EXISTS. The staging record has a digest of the flags, which may hold secrets. |
| Publish with `noexec`, `nosuid`, `nodev` or `ro` | Ignored them | Applies them; ALREADY_EXISTS if the target has others |
| Publish, repeated with another file system; of an unknown volume | FAILED_PRECONDITION | ALREADY_EXISTS; NOT_FOUND |
| CreateVolume of 16 MiB, repeated for XFS; ValidateVolumeCapabilities for that | OK; confirmed | ALREADY_EXISTS; not confirmed |
| Statistics or expansion of an ID that is not the path's | OK | NOT_FOUND |
| Expansion with an unsupported capability | OK | INVALID_ARGUMENT |
| ext4 growth that needs an unmount | INTERNAL | FAILED_PRECONDITION |

Unpublish and unstage of an unknown volume still succeed, although their tables allow NOT_FOUND: the pod of a deleted or moved volume could otherwise never end.

A second XFS growth waited for the write-back of the first with the volume's lock, so an unpublish failed for 27 s. It now takes the lock for each attempt, and other calls wait for that attempt.

**Test.** `TestRepliesFollowTheSpecification`.
