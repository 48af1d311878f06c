// Package textfile reads the text files that people save: tokens, configs, settings, manifests and certificates.
// It promises the same text whatever byte order mark and line ends an editor has given the file.
package textfile

import (
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read returns a file's text, as Decode does.
func Read(name string) ([]byte, error) {
	saved, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	return Decode(saved)
}

// Decode returns text in UTF-8, with line feeds and without marks, also where two files were joined. UTF-16 needs its mark.
func Decode(saved []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), saved)
	return []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n", "\ufeff", "").Replace(string(text))), err
}
