// Command codecs compares compression codecs on independent 4 KiB blocks of the
// given files. The results are in journal/compression.md.
//
//	go run ./experiments/codecs FILE...
package main

import (
	"bytes"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/minio/minlz"

	"github.com/varve-storage/varve/internal/base/block"
)

type codec struct {
	name           string
	encode, decode func(buffer, input []byte) ([]byte, error)
}

func listCodecs() ([]codec, error) {
	encoder, err := zstd.NewWriter(nil,
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	return []codec{
		//nolint:staticcheck // The deprecated encoder is one of the candidates.
		{"s2", func(buffer, input []byte) ([]byte, error) { return s2.Encode(buffer, input), nil }, s2.Decode},
		{"minlz", func(buffer, input []byte) ([]byte, error) {
			return minlz.Encode(buffer, input, minlz.LevelFastest)
		}, minlz.Decode},
		{
			"zstd",
			func(buffer, input []byte) ([]byte, error) { return encoder.EncodeAll(input, buffer[:0]), nil },
			func(buffer, input []byte) ([]byte, error) { return decoder.DecodeAll(input, buffer[:0]) },
		},
	}, err
}

func (c codec) measureFile(path string) error {
	file, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	encodeBuffer, decodeBuffer := make([]byte, 2*block.Size), make([]byte, 2*block.Size)
	var blockCount, encodedBytes float64
	var encodeTime, decodeTime time.Duration
	for content := range slices.Chunk(file, block.Size) {
		if len(content) < block.Size || block.IsZeroContent(content) {
			continue
		}
		start := time.Now()
		encoded, encodeErr := c.encode(encodeBuffer, content)
		middle := time.Now()
		decoded, decodeErr := c.decode(decodeBuffer, encoded)
		encodeTime, decodeTime = encodeTime+middle.Sub(start), decodeTime+time.Since(middle)
		if encodeErr != nil || decodeErr != nil || !bytes.Equal(content, decoded) {
			return fmt.Errorf("codec %s does not round-trip a block of %s", c.name, path)
		}
		blockCount, encodedBytes = blockCount+1, encodedBytes+float64(min(len(encoded), block.Size))
	}
	fmt.Printf("%s\t%s\tratio %.2f\tencode %.2f µs\tdecode %.2f µs\n", path, c.name, blockCount*block.Size/encodedBytes,
		float64(encodeTime.Microseconds())/blockCount, float64(decodeTime.Microseconds())/blockCount)
	return nil
}

func main() {
	codecs, err := listCodecs()
	if err != nil {
		log.Fatal(err)
	}
	for _, path := range os.Args[1:] {
		for _, candidate := range codecs {
			if err := candidate.measureFile(path); err != nil {
				log.Fatal(err)
			}
		}
	}
}
