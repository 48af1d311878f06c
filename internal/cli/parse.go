package cli

import (
	"errors"
	"math"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/names"
)

// parsed is a flag whose text goes through a function.
type parsed struct {
	kind string
	set  func(text string) error
}

func (p parsed) Set(text string) error { return p.set(text) }
func (p parsed) Type() string          { return p.kind }
func (p parsed) String() string        { return "" }

func valueFlag[T any](kind string, into *T, parse func(string) (T, error)) parsed {
	return parsed{kind, func(text string) (err error) {
		*into, err = parse(text)
		return err
	}}
}

// optionalFlag leaves a nil pointer unless the flag is given, for a value whose zero means something.
func optionalFlag[T any](kind string, into **T, parse func(string) (T, error)) parsed {
	return parsed{kind, func(text string) error {
		value, err := parse(text)
		*into = &value
		return err
	}}
}

func parseNumber(text string) (uint64, error) {
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, errors.New("write a whole number")
	}
	return n, nil
}

// parseVersion reads "42" or "v42".
func parseVersion(text string) (uint64, error) { return parseNumber(strings.TrimPrefix(text, "v")) }

// parseSize reads a number of bytes, such as "4096" or "64MiB".
func parseSize(text string) (int64, error) {
	digits := strings.TrimRight(text, "BKMGTi ")
	shift, known := map[string]int{"": 0, "B": 0, "KiB": 10, "MiB": 20, "GiB": 30, "TiB": 40}[strings.TrimSpace(text[len(digits):])]
	n, err := strconv.ParseUint(digits, 10, 63)
	if !known || err != nil || n > math.MaxInt64>>shift {
		return 0, errors.New("write a number of bytes, or of KiB, MiB, GiB or TiB, such as 64MiB")
	}
	return int64(n) << shift, nil
}

// positive narrows a parser to what fits a setting, in which 0 would be taken for "not given".
func positive[To uint32 | uint64, From int64 | uint64](parse func(string) (From, error)) func(string) (To, error) {
	return func(text string) (To, error) {
		n, err := parse(text)
		if err == nil && (n == 0 || From(To(n)) != n) {
			err = errors.New("it is out of range")
		}
		return To(n), err
	}
}

// parseDuration also reads whole days, such as "30d", since retention is seldom thought of in hours.
func parseDuration(text string) (time.Duration, error) {
	if digits, ok := strings.CutSuffix(text, "d"); ok {
		if days, err := strconv.ParseUint(digits, 10, 16); err == nil {
			return time.Duration(days) * 24 * time.Hour, nil
		}
	}
	d, err := time.ParseDuration(text)
	if err != nil || d < 0 {
		return 0, errors.New("write a duration, such as 90m or 30d")
	}
	return d, nil
}

func parseStripe(text string) (client.Stripe, error) {
	dataText, parityText, _ := strings.Cut(text, "+")
	data, dataErr := strconv.ParseUint(dataText, 10, 16)
	parity, parityErr := strconv.ParseUint(parityText, 10, 16)
	if dataErr != nil || parityErr != nil || data == 0 {
		return client.Stripe{}, errors.New("write DATA+PARITY, such as 6+3")
	}
	return client.Stripe{Data: uint32(data), Parity: uint32(parity)}, nil
}

// parseRange reads a range as HTTP writes it: "A-B" with both ends included, "A-", or "-N" for the last N bytes.
func parseRange(text string) (client.ReadOptions, error) {
	firstText, lastText, dash := strings.Cut(text, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 62)
	last, lastErr := strconv.ParseUint(lastText, 10, 62)
	switch {
	case firstErr == nil && lastErr == nil && first <= last:
		return client.ReadOptions{Offset: int64(first), Length: int64(last - first + 1)}, nil
	case firstErr == nil && dash && lastText == "":
		return client.ReadOptions{Offset: int64(first)}, nil
	case firstText == "" && lastErr == nil && last > 0:
		return client.ReadOptions{Offset: -int64(last)}, nil
	}
	return client.ReadOptions{}, errors.New("write A-B (both included, counted from 0), A- or -N")
}

func metadataFlag(into *map[string]string) parsed {
	return parsed{"KEY=VALUE", func(text string) error {
		key, value, ok := strings.Cut(text, "=")
		if !ok || key == "" {
			return errors.New("write KEY=VALUE")
		}
		if *into == nil {
			*into = map[string]string{}
		}
		(*into)[key] = value
		return nil
	}}
}

// parseTarget reads the address of a write.
func parseTarget(text string) (client.Address, error) {
	address, err := client.ParseAddress(text)
	if err == nil && address.Ref != "" && !names.MayTakeWrites(address.Ref) {
		err = invalid("%s cannot be written: versions and snapshots never change; leave out @%s", address, address.Ref)
	}
	return address, err
}

// parseVersionOf reads "tiles", "varve://tiles" or either with a ref.
func parseVersionOf(text string) (client.Address, error) {
	address, err := client.ParseAddress(client.Scheme + strings.TrimPrefix(text, client.Scheme))
	if err == nil && address.Path != "" {
		err = invalid("%q names a path, but a whole namespace is needed", text)
	}
	return address, err
}

// parseNamespace reads "tiles" or "varve://tiles".
func parseNamespace(text string) (string, error) {
	address, err := parseVersionOf(text)
	if err == nil && address.Ref != "" {
		err = invalid("%q names a version, but a namespace is needed", text)
	}
	return address.Namespace, err
}

// parseFile reads the address of one file.
func parseFile(text string) (client.Address, error) {
	address, err := client.ParseAddress(text)
	if err != nil {
		return address, err
	}
	return address, checkFile(address)
}

func checkFile(address client.Address) error {
	if isFolder(address.Path) {
		return invalid("%s is a folder: name a file, or use -r where the command has it", address)
	}
	return names.CheckPath(address.Path)
}

func isFolder(p string) bool { return p == "" || strings.HasSuffix(p, "/") }

// asFolder adds the slash that people leave out.
func asFolder(address client.Address) client.Address {
	if !isFolder(address.Path) {
		address.Path += "/"
	}
	return address
}

// destination lets a folder stand for the file in it that has the source's name.
func destination(to, source string) string {
	if isFolder(to) {
		return to + path.Base(source)
	}
	return to
}
