package block

import (
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// A stripe wider than this has too many patterns of loss to keep an inverted matrix for each.
const maxCachedInversionWidth = 12

// ShardBytes returns the length of each of a pack's shards. Data shard i is that many bytes of the
// pack, from i times as many, padded with zeros. So a small block lies on one shard or two.
func ShardBytes(s *Scheme, packBytes int) int {
	data := int(s.GetData())
	return (packBytes + data - 1) / data
}

// CodedBytes returns the capacity that Encode needs: the pack, its padding and its parity.
func CodedBytes(s *Scheme, packBytes int) int {
	if s.GetData() == 1 {
		return packBytes
	}
	return ShardBytes(s, packBytes) * Width(s)
}

// Coder turns packs into shards and back. The zero Coder is ready, and safe for concurrent use.
//
// The code is Reed-Solomon over GF(2^8) with the library's default matrix. That is part of the stored
// format: a test pins it.
type Coder struct {
	encoders sync.Map // [2]uint32{data, parity} to reedsolomon.Encoder
}

func (c *Coder) encoder(s *Scheme) (reedsolomon.Encoder, error) {
	key := [2]uint32{s.GetData(), s.GetParity()}
	if cached, ok := c.encoders.Load(key); ok {
		return cached.(reedsolomon.Encoder), nil
	}
	// One goroutine, because a node codes many packs at once and may have only one core.
	encoder, err := reedsolomon.New(int(s.GetData()), int(s.GetParity()),
		reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(Width(s) <= maxCachedInversionWidth))
	if err != nil {
		return nil, fmt.Errorf("coding as %s: %w", FormatScheme(s), err)
	}
	c.encoders.Store(key, encoder)
	return encoder, nil
}

// Encode returns a pack's shards. They are slices of pack, whose capacity up to CodedBytes takes the
// padding and the parity.
func (c *Coder) Encode(s *Scheme, pack []byte) (shards [][]byte, err error) {
	err = c.EncodeInSteps(s, pack, len(pack), func(whole [][]byte) { shards = whole })
	return shards, err
}

// EncodeInSteps is Encode for so many bytes of each shard at a time. It yields those while they are still in the processor's cache.
func (c *Coder) EncodeInSteps(s *Scheme, pack []byte, stepBytes int, yield func(parts [][]byte)) error {
	if !ValidScheme(s) || len(pack) == 0 || cap(pack) < CodedBytes(s, len(pack)) {
		return fmt.Errorf("cannot code %d bytes as %s in a buffer of %d", len(pack), FormatScheme(s), cap(pack))
	}
	parts, size := make([][]byte, Width(s)), ShardBytes(s, len(pack))
	clear(pack[len(pack) : size*int(s.GetData())])
	for at := 0; at < size; at += stepBytes {
		for i := range parts {
			parts[i] = ShardOf(s, pack, i)[at:min(at+stepBytes, size)]
		}
		if err := c.fillParity(s, parts); err != nil {
			return err
		}
		yield(parts)
	}
	return nil
}

func (c *Coder) fillParity(s *Scheme, parts [][]byte) error {
	if s.GetData() == 1 || s.GetParity() == 0 {
		return nil
	}
	encoder, err := c.encoder(s)
	if err != nil {
		return err
	}
	return encoder.Encode(parts)
}

// ShardOf returns one of the shards that Encode has made of a pack. Copies need no Encode.
func ShardOf(s *Scheme, pack []byte, i int) []byte {
	if s.GetData() == 1 {
		return pack
	}
	size := ShardBytes(s, len(pack))
	return pack[i*size : (i+1)*size : (i+1)*size]
}

// Rebuild fills in missing pieces of data shards. pieces has an element for each shard: the same range
// of it, or nil if that is neither known nor wanted, or an empty slice with room for it if it is wanted.
// A known piece that is wrong gives wrong bytes and no error, so only checked pieces may be passed.
func (c *Coder) Rebuild(s *Scheme, pieces [][]byte) error {
	if !ValidScheme(s) || len(pieces) != Width(s) {
		return fmt.Errorf("cannot rebuild %s from %d pieces", FormatScheme(s), len(pieces))
	}
	var known []byte
	wanted := make([]bool, len(pieces))
	for i, piece := range pieces {
		wanted[i] = piece != nil && len(piece) == 0
		if len(piece) > 0 {
			known = piece
		}
	}
	if known == nil {
		return reedsolomon.ErrTooFewShards
	}
	if s.GetData() == 1 {
		for i := range pieces {
			if wanted[i] {
				pieces[i] = append(pieces[i], known...)
			}
		}
		return nil
	}
	encoder, err := c.encoder(s)
	if err != nil {
		return err
	}
	return encoder.ReconstructSome(pieces, wanted[:s.GetData()])
}
