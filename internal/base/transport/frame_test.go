package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"testing"

	"pgregory.net/rapid"
)

func readFrame(b []byte) (header, []byte, error) {
	return (&frameReader{from: bytes.NewReader(b)}).next()
}

func TestFrameSurvivesWholeAndIsRefusedWithAnyBitWrongOrMissing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := header{frameType(rapid.Byte().Draw(t, "type")), Kind(rapid.Byte().Draw(t, "kind")), rapid.Uint64().Draw(t, "id")}
		payload := rapid.SliceOfN(rapid.Byte(), 0, 40).Draw(t, "payload")
		frame, err := newFrame(h, Raw(payload))
		if err != nil {
			t.Fatal(err)
		}
		if gotHeader, got, err := readFrame(frame); err != nil || gotHeader != h || !bytes.Equal(got, payload) {
			t.Fatalf("it came back as %v, %x, %v", gotHeader, got, err)
		}
		for bit := range 8 * len(frame) {
			damaged := bytes.Clone(frame)
			damaged[bit/8] ^= 1 << (bit % 8)
			if _, _, err := readFrame(damaged); err == nil {
				t.Fatalf("bit %d went unnoticed", bit)
			}
			if _, _, err := readFrame(frame[:bit/8]); err == nil {
				t.Fatalf("%d bytes passed for the frame", bit/8)
			}
		}
	})
}

func TestHugeLengthIsRefusedEvenWithAGoodChecksum(t *testing.T) {
	frame := make([]byte, headerBytes)
	binary.LittleEndian.PutUint32(frame, 1<<32-1)
	binary.LittleEndian.PutUint32(frame[18:], checksum(frame[:18]))
	if _, _, err := readFrame(frame); !errors.Is(err, errTooLarge) {
		t.Fatal(err)
	}
}

func TestFramesOfEveryTypeAndGarbageLeaveTheServerServing(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		for typ := range 256 {
			conn, err := p.dial(t.Context(), "")
			if err != nil {
				t.Fatal(err)
			}
			if _, err := p.caller.upgrade(t.Context(), conn, route{to: p.server.Self()}); err != nil {
				t.Fatal(err)
			}
			frame, err := newFrame(header{frameType(typ), Kind(255 - typ), 1}, Raw("\xff\xff\xff"))
			if err != nil {
				t.Fatal(err)
			}
			if _, err := conn.Write(append(frame, bytes.Repeat([]byte{byte(typ)}, 100)...)); err != nil {
				t.Fatal(err)
			}
			// This returns only because the server hangs up.
			if _, err := io.Copy(io.Discard, conn); errors.Join(err, conn.Close()) != nil {
				t.Fatal(err)
			}
		}
		p.connect()
	})
}
