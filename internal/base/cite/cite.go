// Package cite owns what a paper says of a snapshot, and the manifest behind its digest, as docs/citing.md defines them.
//
// Papers cite the hash of a manifest, so it promises that their format never changes.
package cite

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"iter"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// Citation is what a paper says of a snapshot.
type Citation struct {
	Address   string `json:"address"`
	Namespace string `json:"namespace"`
	Snapshot  string `json:"snapshot"`
	// Folder is set for a snapshot of only that. The address then ends with it.
	Folder  string `json:"folder,omitempty"`
	Version uint64 `json:"version"`
	// Date is when the version was committed.
	Date  time.Time `json:"date"`
	Files int       `json:"files"`
	Bytes int64     `json:"bytes"`
	// Digest is the SHA-256 of the manifest, in hexadecimal.
	Digest string `json:"digest"`
	// The rest is set once the snapshot is published. URL is that of its page.
	URL      string   `json:"url,omitempty"`
	Title    string   `json:"title,omitempty"`
	Creators []string `json:"creators,omitempty"`
	License  string   `json:"license,omitempty"`
	DOI      string   `json:"doi,omitempty"`
}

// File is what a manifest needs of one.
type File struct {
	Path   string
	Size   int64
	Blocks []Block
}

// Block has its hash in hexadecimal.
type Block struct {
	SHA256 string
	Size   int64
}

// WriteManifest takes all of the snapshot's files, in order, and fills in what follows from them.
func (c *Citation) WriteManifest(manifest io.Writer, files iter.Seq2[File, error]) error {
	hash := sha256.New()
	out := bufio.NewWriter(io.MultiWriter(hash, manifest))
	var previous string
	c.Files, c.Bytes = 0, 0
	for file, err := range files {
		if err != nil {
			return err
		}
		if file.Path <= previous || WriteLines(out, file) != file.Size {
			return errs.New(errs.Damaged, "the listing of %s is out of order at %q, or that file's blocks do not add up", c.Address, file.Path)
		}
		previous, c.Files, c.Bytes = file.Path, c.Files+1, c.Bytes+file.Size
	}
	if err := out.Flush(); err != nil {
		return err
	}
	c.Digest = hex.EncodeToString(hash.Sum(nil))
	return nil
}

// WriteLines writes one file's part of a manifest, and returns the bytes that it covers. An error in writing sticks to w.
func WriteLines(w *bufio.Writer, file File) (offset int64) {
	blocks, path := file.Blocks, escapePath(file.Path)
	if len(blocks) == 0 {
		empty := sha256.Sum256(nil)
		blocks = []Block{{SHA256: hex.EncodeToString(empty[:])}}
	}
	for _, b := range blocks {
		_, _ = fmt.Fprintf(w, "%s %d %d %s\n", b.SHA256, offset, b.Size, path)
		offset += b.Size
	}
	return offset
}

// escapePath writes a backslash, and each byte that is not visible ASCII, as the shell's `printf %b` reads it.
func escapePath(path string) string {
	var escaped strings.Builder
	for _, b := range []byte(path) {
		if b <= ' ' || b > '~' || b == '\\' {
			fmt.Fprintf(&escaped, `\0%03o`, b)
		} else {
			escaped.WriteByte(b)
		}
	}
	return escaped.String()
}

// Text is the citation for people.
func (c *Citation) Text() string {
	return c.publishedText() + fmt.Sprintf(`address  %s
version  %d
date     %s
content  %s, %d bytes
digest   sha256:%s`, c.Address, c.Version, c.Date.Format(time.RFC3339), c.countFiles(), c.Bytes, c.Digest)
}

// BibTeX needs no escaping for a snapshot that is not published, since names hold only letters, digits and hyphens.
func (c *Citation) BibTeX() string {
	if c.URL != "" {
		return c.publishedBibTeX()
	}
	// A folder's name may hold anything, and the snapshot's is enough to find it.
	address, content := c.Address, c.countFiles()
	if c.Folder != "" {
		address, content = strings.TrimSuffix(address, c.Folder), "one folder of "+content
	}
	return fmt.Sprintf(`@misc{%[1]s:%[2]s,
  title         = {{%[1]s, snapshot %[2]s}},
  howpublished  = {\url{%[3]s}},
  version       = {%[4]d},
  year          = {%[5]d},
  date          = {%[6]s},
  note          = {Version %[4]d, %[7]s. Manifest SHA-256: \texttt{%[8]s}},
}`, c.Namespace, c.Snapshot, address, c.Version, c.Date.Year(), c.Date.Format(time.DateOnly), content, c.Digest)
}

func (c *Citation) countFiles() string {
	if c.Files == 1 {
		return "1 file"
	}
	return fmt.Sprintf("%d files", c.Files)
}
