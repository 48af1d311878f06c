package s3

import (
	"errors"
	"io"

	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// framingBytes is more than the lines around a chunk can need.
const framingBytes = 16 << 10

// chunks is a body in the aws-chunked encoding. The library decodes it and checks its signatures; this keeps it from three
// things that it does with a hostile body (journal 51).
type chunks struct {
	decoder chunkDecoder
	encoded io.Reader
	// allowed is how much more the decoder may take during this Read, since it would gather a line of any length.
	allowed int
	// A signed body must end by its last chunk. The decoder would also take the end of its input for that, and then leave the
	// chunk before unchecked.
	signed bool
}

type chunkDecoder interface {
	io.Reader
	Algorithm() string
	Checksum() string
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func (r *request) decodeChunks(encoded io.Reader) (*chunks, int64, error) {
	c := &chunks{encoded: encoded, signed: !utils.IsUnsignedStreamingPayload(r.Header.Get(headerPayload))}
	size, err := utils.ParseDecodedContentLength(r.view)
	switch {
	case err != nil:
		return nil, 0, err
	case size < 0:
		return nil, 0, s3err.GetAPIError(s3err.ErrMissingContentLength)
	case c.signed && r.signed.key == nil:
		return nil, 0, notImplemented("signed chunks unless the request's headers are signed, with a key of this cluster")
	}
	decoder, err := utils.NewChunkReader(r.view, readerFunc(c.supply), r.signed.AuthData, r.signed.canonical, r.signed.key, r.signed.at)
	if err != nil {
		return nil, 0, err
	}
	c.decoder = decoder.(chunkDecoder)
	return c, size, nil
}

func (c *chunks) supply(buffer []byte) (int, error) {
	if c.allowed <= 0 {
		return 0, s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	n, err := c.encoded.Read(buffer)
	switch c.allowed -= n; {
	case !c.signed || !errors.Is(err, io.EOF):
		return n, err
	case n > 0:
		return n, nil
	}
	return 0, s3err.GetAPIError(s3err.ErrIncompleteBody)
}

func (c *chunks) Read(buffer []byte) (n int, err error) {
	// A chunk of negative size makes the decoder panic, which would cost the gateway the buffer.
	defer func() {
		if recover() != nil {
			n, err = 0, s3err.GetAPIError(s3err.ErrIncompleteBody)
		}
	}()
	c.allowed = 2*len(buffer) + framingBytes
	return c.decoder.Read(buffer)
}
