package names

import (
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// A label travels and is stored as KEY=VALUE, in a list. A map would be encoded in another order on each replica.
const (
	maxLabels        = 32
	maxLabelKeyBytes = 64
	// MaxLabelsBytes bounds all the labels of a commit or a snapshot together.
	MaxLabelsBytes = 4096
)

// CheckLabels reports why a commit or a snapshot cannot have them.
func CheckLabels(labels []string) error {
	bytes := 0
	for i, label := range labels {
		key, _, hasValue := strings.Cut(label, "=")
		bytes += len(label)
		switch {
		case i == maxLabels || bytes > MaxLabelsBytes:
			return errs.New(errs.Invalid, "there may be at most %d labels, of %d bytes in all", maxLabels, MaxLabelsBytes)
		case !hasValue || !isLabelKey(key) || !utf8.ValidString(label):
			return errMalformedLabel(label)
		case HasLabels(labels[:i], []string{key}):
			return errs.New(errs.Invalid, "the label %q is given twice", key)
		}
	}
	return nil
}

// CheckWantedLabels is for those of HasLabels.
func CheckWantedLabels(wanted []string) error {
	if len(wanted) > maxLabels {
		return errs.New(errs.Invalid, "ask for at most %d labels", maxLabels)
	}
	for _, label := range wanted {
		if key, _, _ := strings.Cut(label, "="); !isLabelKey(key) || !utf8.ValidString(label) {
			return errMalformedLabel(label)
		}
	}
	return nil
}

func errMalformedLabel(label string) error {
	return errs.New(errs.Invalid, "%.80q is no label: write KEY=VALUE, with a key of up to %d letters, digits and any of . _ - /", label, maxLabelKeyBytes)
}

func isLabelKey(key string) bool {
	isOther := func(r rune) bool {
		isLetter := 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z'
		return !isLetter && !strings.ContainsRune("0123456789._-/", r)
	}
	return key != "" && len(key) <= maxLabelKeyBytes && !strings.ContainsFunc(key, isOther)
}

// HasLabels reports whether all that are wanted are there. Each of those is KEY=VALUE, or a KEY with any value.
func HasLabels(labels, wanted []string) bool {
	for _, want := range wanted {
		matches := func(label string) bool {
			key, _, _ := strings.Cut(label, "=")
			return label == want || key == want
		}
		if !slices.ContainsFunc(labels, matches) {
			return false
		}
	}
	return true
}

// JoinLabels lists them in order. A key that holds "=" stays malformed, and does not pass for a shorter one.
func JoinLabels(byKey map[string]string) (labels []string) {
	for key, value := range byKey {
		if strings.Contains(key, "=") {
			key = strconv.Quote(key)
		}
		labels = append(labels, key+"="+value)
	}
	slices.Sort(labels)
	return labels
}

// SplitLabels is the inverse. Its map is never nil.
func SplitLabels(labels []string) map[string]string {
	byKey := make(map[string]string, len(labels))
	for _, label := range labels {
		key, value, _ := strings.Cut(label, "=")
		byKey[key] = value
	}
	return byKey
}
