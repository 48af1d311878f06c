package trust

import (
	"bytes"
	"encoding/hex"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// nextMark begins the line by which a token's file holds the next one too. A token of a person's own making may have several lines.
const nextMark = "\nnext token: "

// WithNext returns what a token's file is to hold while that is being changed.
func WithNext(saved []byte, next Token) []byte {
	return append(bytes.Clone(saved), nextMark+string(next)+"\n"...)
}

// cutNext refuses a next token that is not whole, as in a file that is still being copied.
func cutNext(saved []byte) (present []byte, next Token, _ error) {
	present, rest, found := bytes.Cut(saved, []byte(nextMark))
	if !found {
		return saved, "", nil
	}
	next = Token(bytes.TrimSpace(rest))
	if random, err := hex.DecodeString(string(next)); err != nil || len(random) != minTokenBytes {
		return nil, "", errs.New(errs.Invalid, "its next token is not as `varve token rotate` wrote it")
	}
	return present, next, nil
}
