# A repeated attach returned a deleted socket

Found by a model testing public reports. After the socket was deleted, `volume attach` succeeded with a URI that gave `ENOENT`.

**Cause.** The exporter returned an existing export without checking its path, and a repeated attach of a view did not reach the exporter.

**Fix.** Both now listen again at the same path, on the same server, so connections and the epoch stay. A runtime directory that is created again gets the same check of its owner as at the start.

**Cost:** one `lstat` per repeated attach.

**Test:** `TestRepeatedAttachReplacesDeletedSocket`.
