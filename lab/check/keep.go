package check

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
)

// A kept record is a folder of JSON lines under zstd, which has its own checksums: recordFile has all but the writes and calls,
// and each namespace's file has two counts and then those.
const (
	recordFile = "record.json.zst"
	linesEnd   = ".jsonl.zst"
	// maxListed bounds the breaches in verdict.json.
	maxListed = 20
)

// Keep writes the record into a folder, which it makes if need be.
func (r *Record) Keep(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	all.Go(func() error {
		return writeLines(filepath.Join(dir, recordFile), func(lines *json.Encoder) error { return lines.Encode(r) })
	})
	for _, h := range r.Namespaces {
		all.Go(func() error { return writeLines(filepath.Join(dir, h.Name+linesEnd), h.encode) })
	}
	return all.Wait()
}

// ReadRecord reads what Keep wrote.
func ReadRecord(dir string) (*Record, error) {
	var r Record
	if err := readLines(filepath.Join(dir, recordFile), func(lines *json.Decoder) error { return lines.Decode(&r) }); err != nil {
		return nil, err
	}
	if r.Format != recordFormat {
		return nil, fmt.Errorf("%s holds a record of format %d, not %d", dir, r.Format, recordFormat)
	}
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for _, h := range r.Namespaces {
		all.Go(func() error { return readLines(filepath.Join(dir, h.Name+linesEnd), h.decode) })
	}
	return &r, all.Wait()
}

type lineCounts struct{ Writes, Calls int }

func (h *History) encode(lines *json.Encoder) error {
	err := lines.Encode(lineCounts{len(h.Writes), len(h.Calls)})
	for i := 0; i < len(h.Writes) && err == nil; i++ {
		err = lines.Encode(h.Writes[i])
	}
	for i := 0; i < len(h.Calls) && err == nil; i++ {
		err = lines.Encode(h.Calls[i])
	}
	return err
}

func (h *History) decode(lines *json.Decoder) error {
	var counts lineCounts
	err := lines.Decode(&counts)
	for err == nil && len(h.Writes) < counts.Writes {
		w := &Write{}
		err, h.Writes = lines.Decode(w), append(h.Writes, w)
	}
	for err == nil && len(h.Calls) < counts.Calls {
		call := &Call{}
		err, h.Calls = lines.Decode(call), append(h.Calls, call)
		call.compact()
	}
	return err
}

func writeLines(path string, write func(*json.Encoder) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed, err := zstd.NewWriter(file, zstd.WithEncoderConcurrency(1))
	if err == nil {
		err = errors.Join(write(json.NewEncoder(packed)), packed.Close())
	}
	return errors.Join(err, file.Close())
}

func readLines(path string, read func(*json.Decoder) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	unpacked, err := zstd.NewReader(file, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer unpacked.Close()
	if err := read(json.NewDecoder(unpacked)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Keep writes the record into a folder, and beside it what Report does.
func (v Verdict) Keep(dir string) error { return errors.Join(v.record.Keep(dir), v.Report(dir)) }

// Report writes verdict.json and picture.html into a folder.
func (v Verdict) Report(dir string) error {
	var picture bytes.Buffer
	text, err := json.MarshalIndent(v, "", " ")
	if err = errors.Join(err, v.draw(&picture), os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(filepath.Join(dir, "verdict.json"), append(text, '\n'), 0o644),
		os.WriteFile(filepath.Join(dir, "picture.html"), picture.Bytes(), 0o644))
}

// MarshalJSON gives a short verdict: the evidence is in the picture.
func (v Verdict) MarshalJSON() ([]byte, error) {
	breaches := []string{}
	for _, breach := range v.Breaches[:min(len(v.Breaches), maxListed)] {
		breach.Evidence = nil
		breaches = append(breaches, breach.String())
	}
	return json.Marshal(map[string]any{
		"format": recordFormat, "outcome": v.Outcome(), "seed": v.record.Seed, "began": v.record.Epoch, "load_s": int(v.record.LoadEnded.Seconds()),
		"broken": v.Broken, "breaches": breaches, "lacks": append([]string{}, v.Lacks...), "counts": v.Counts,
	})
}
