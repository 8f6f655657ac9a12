package volume_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

// BenchmarkWrite measures unique, incompressible 4 KiB writes, including their destage.
// The log members and the pool are in the same process and in memory.
func BenchmarkWrite(b *testing.B) {
	const blockCount = 1 << 18
	for _, depth := range []int{1, 128} {
		b.Run(fmt.Sprint("depth=", depth), func(b *testing.B) {
			f := newSerialFixture(b, volumetest.Options{})
			f.createVolume("data", blockCount*block.Size)
			target, data, random := f.attachVolume("data", 0), generateBlock(1), rand.New(rand.NewPCG(1, 2))
			slots := make(chan struct{}, depth)
			done := func(err error) {
				assert.NoError(b, err)
				<-slots
			}
			b.ReportAllocs()
			for b.Loop() {
				slots <- struct{}{}
				binary.LittleEndian.PutUint64(data, random.Uint64())
				target.StartWrite(nil, block.Index(random.IntN(blockCount)).Offset(), data, done)
				target.Dispatch()
			}
			f.detachVolume("data")
		})
	}
}
