package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/cite"
	"github.com/tidewater-imaging/varve/internal/base/errs"
	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/base/textfile"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

const maxNamedFaults = 100

// exported is the result of a download, with the digest of its manifest if one was asked for.
type exported struct {
	tally
	Digest string `json:"digest,omitempty"`
}

// exportManifest does nothing without a file's name.
func exportManifest(ctx context.Context, c *client.Client, snapshot client.Address, file string) (digest string, err error) {
	if file == "" {
		return "", nil
	}
	// The list of snapshots needs a majority, and a rescue from the last replica has none.
	if changing, err := c.MayChange(ctx, snapshot); err != nil {
		return "", err
	} else if changing || !names.MayTakeWrites(snapshot.Ref) && !names.IsDayName(snapshot.Ref) {
		return "", errs.New(errs.NotFound, "%s has no snapshot %.80q", snapshot.Namespace, snapshot.Ref)
	}
	cited := &cite.Citation{Namespace: snapshot.Namespace, Snapshot: snapshot.Ref}
	if names.IsDayName(snapshot.Ref) { // Only the list tells it from a date.
		all, err := c.ListSnapshots(ctx, snapshot.Namespace)
		i := slices.IndexFunc(all, func(s client.Snapshot) bool { return s.Name == snapshot.Ref })
		if i < 0 {
			return "", cmp.Or(err, error(errs.New(errs.NotFound, "%s has no snapshot %.80q", snapshot.Namespace, snapshot.Ref)))
		}
		cited.Version = all[i].Version
	}
	if err := writeWhole(ctx, file, func(w io.Writer) error { return cited.WriteManifest(w, citedFiles(ctx, c, cited)) }); err != nil {
		return "", localError(err)
	}
	return cited.Digest, nil
}

// copyCheck holds a folder against a manifest, by the same rules as the script in docs/citing.md.
type copyCheck struct {
	Files  int    `json:"files"`
	Bytes  int64  `json:"bytes"`
	Digest string `json:"digest"`

	folder string
	links  bool
	// unseen has the type of all that is in the folder and has not been checked yet.
	unseen map[string]fs.FileMode
	faults []*varvepb.PathVersion
}

func (a *app) addOfflineCheck(command *cobra.Command) {
	var check copyCheck
	var manifest, digest string
	flags, online := command.Flags(), command.RunE
	flags.StringVar(&manifest, "manifest", "", "check a local folder against the manifest in `FILE`, offline")
	flags.StringVar(&digest, "digest", "", "the `SHA256` that the manifest must have, as it was cited")
	// This lets a download with symbolic links pass; nothing was measured. It is off because a link could otherwise stand in
	// for a file of the snapshot. Turn it on for a snapshot that has links (journal 67).
	flags.BoolVar(&check.links, "links", false, "take a symbolic link for a file that holds its target, since the snapshot has some")
	command.RunE = func(command *cobra.Command, args []string) error {
		if flags.Changed("digest") && strings.TrimPrefix(digest, "sha256:") == "" {
			return errors.New("--digest is empty: give the one that was cited")
		} else if manifest == "" && (digest != "" || check.links) {
			return errors.New("--digest and --links go with --manifest")
		} else if manifest == "" {
			return online(command, args)
		}
		a.started, check.folder = true, args[0]
		a.ownAdvice = "The same `varve get -r --manifest` fetches again what differs or is missing. It deletes nothing."
		if err := check.run(a.limit(command.Context()), manifest, strings.TrimPrefix(digest, "sha256:")); err != nil {
			return localError(err)
		}
		return a.print(check, func(p page) {
			p.line("%s holds just the %s (%s) of sha256:%s", check.folder, count(check.Files, "file"), formatBytes(check.Bytes), check.Digest)
		})
	}
}

func (c *copyCheck) run(ctx context.Context, manifest, digest string) error {
	text, err := unlessStopped(ctx, func() ([]byte, error) { return textfile.Read(manifest) })
	if err != nil {
		return err
	}
	text = asWritten(text)
	if c.Digest = fmt.Sprintf("%x", sha256.Sum256(text)); digest != "" && digest != c.Digest {
		return errs.New(errs.Damaged, "the manifest's digest is sha256:%s, and not the one that was given", c.Digest)
	}
	if err := c.listFolder(); err != nil {
		return err
	}
	if len(text) == 0 && digest == "" && len(c.unseen) > 0 {
		return invalid("%s is empty, and so is no manifest of %s", manifest, c.folder)
	}
	blocks := map[string][]client.Block{}
	files := layout{place: func(path, local string) {
		if err := c.checkFile(ctx, local, blocks[path]); err != nil {
			c.faults = append(c.faults, &varvepb.PathVersion{Path: local + ": " + err.Error()})
		}
		delete(blocks, path)
	}}
	for line := range strings.Lines(string(text)) {
		path, offset, block, err := parseManifestLine(line)
		if err != nil {
			return invalid("%s is no manifest: it has the line %.100q", manifest, line)
		}
		if blocks[path], c.Bytes = append(blocks[path], block), c.Bytes+block.Size; offset == 0 {
			files.add(path)
			c.Files++
		}
	}
	files.finish()
	return c.verdict(ctx)
}

// asWritten returns a manifest without the blanks that an editor may add or drop, which is what its digest is of.
func asWritten(saved []byte) (text []byte) {
	for line := range bytes.Lines(saved) {
		if line = bytes.TrimSpace(line); len(line) > 0 {
			text = append(append(text, line...), '\n')
		}
	}
	return text
}

func (c *copyCheck) verdict(ctx context.Context) error {
	for _, path := range slices.Sorted(maps.Keys(c.unseen)) {
		c.faults = append(c.faults, &varvepb.PathVersion{Path: path + ": it is not in the manifest"})
	}
	if ctx.Err() != nil {
		return errs.New(errs.Unavailable, "the check was cut short")
	} else if len(c.faults) == 0 {
		return nil
	}
	failure := errs.New(errs.Damaged, "%s differs from the manifest in %s", c.folder, count(len(c.faults), "file"))
	failure.Paths = c.faults[:min(len(c.faults), maxNamedFaults)]
	return failure
}

// listFolder follows no link, so nothing outside the folder can pass for a part of it.
func (c *copyCheck) listFolder() error {
	c.unseen = map[string]fs.FileMode{}
	return fs.WalkDir(os.DirFS(c.folder), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return invalid("cannot list %s: %v", c.folder, err)
		}
		if !entry.IsDir() {
			c.unseen[path] = entry.Type()
		}
		return nil
	})
}

func (c *copyCheck) open(local string) (io.ReadCloser, error) {
	kind, found := c.unseen[local]
	delete(c.unseen, local)
	switch name := inFolder(c.folder, local); {
	case !found:
		return nil, errors.New("it is missing")
	case kind.IsRegular():
		return os.Open(name)
	case kind == fs.ModeSymlink && c.links:
		target, err := os.Readlink(name)
		return io.NopCloser(strings.NewReader(target)), err
	}
	return nil, errors.New("it is no plain file; add --links if the snapshot has symbolic links")
}

func (c *copyCheck) checkFile(ctx context.Context, local string, blocks []client.Block) error {
	file, err := c.open(local)
	if err != nil {
		return err
	}
	defer file.Close()
	content, offset := bufio.NewReaderSize(file, 64<<10), int64(0)
	for _, block := range blocks {
		hash := sha256.New()
		if _, err := io.Copy(hash, io.LimitReader(content, block.Size)); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		if hex.EncodeToString(hash.Sum(nil)) != block.SHA256 {
			return fmt.Errorf("it differs in the block at byte %d", offset)
		}
		offset += block.Size
	}
	if _, err := content.ReadByte(); !errors.Is(err, io.EOF) {
		return errors.New("it is too long")
	}
	return nil
}

// parseManifestLine undoes cite.WriteLines.
func parseManifestLine(line string) (path string, offset int64, block client.Block, err error) {
	if _, err = fmt.Sscanf(line, "%s %d %d %s\n", &block.SHA256, &offset, &block.Size, &path); err == nil {
		path, err = strconv.Unquote(`"` + strings.NewReplacer(`\0`, `\`, `"`, `\"`).Replace(path) + `"`)
	}
	if err == nil && (len(block.SHA256) != 2*sha256.Size || strings.Trim(block.SHA256, "0123456789abcdef") != "" || min(offset, block.Size) < 0) {
		err = errors.New("its hash or its numbers are malformed")
	}
	return path, offset, block, err
}
