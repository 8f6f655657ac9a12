# Partial writes to remote blocks

The index names whole blocks by hash, so the destage of a 512-byte write needs the other 3,584 bytes. With the link down, one such
write stopped its volume's destage. After 128 MiB the log budget was full and every write waited, as did snapshots and detaches from
the start. The first outage test missed it, because it wrote only whole blocks. QEMU and other NBD clients send
partial writes, and so do devices with [512-byte sectors](sector-size.md).

| Option | Objection |
| --- | --- |
| Fetch the block before sequencing the write, and let other writes pass it | A later write of the connection would be in the history without the earlier one. That is the gap which a restore must never show. |
| The same, but later writes of the connection wait | Keeps the promise, but a client with one connection stalls at once instead of after 128 MiB, and pays a round trip in its commit path while the link is up. |
| Log only hashes while the destage is stalled | Each block still takes about 300 bytes of the budget, so the stall comes after 1.7 GiB. |
| Publish placeholders, and rewrite the history when the link returns | Snapshots, clones and onward moves must wait for the rewrite, or be rewritten too. |
| A block that names its base and the changed bytes | The base's hash is unknown if its index page is remote, and GC would have to read data blocks to find it. |
| **A patch beside the base, in an unused half of the index space** | A patched block takes two gets until it is written again, and `volume map` must build the block whose hash it returns. |

Only the last was built. The base stays visible at its own index and the patch is an ordinary data block, so GC, hydration, trims,
merges, restores and the page format are unchanged. A volume without patches pays eight comparisons per read.

Batches are resolved concurrently, so a batch cannot know whether its predecessor obtained the block. A patch therefore holds all
partial writes since the last published content, which is correct on top of either outcome. Removals are added by the publish, which is serial.

A destage can still wait for the link if it fails before the destination has level 0 of the index (about 5 MB) and the patches of an
earlier move. The warm-up copies both.
