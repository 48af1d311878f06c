package commit

import (
	"net/url"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// TagsHeader is the last of an object's stored headers, if it has tags. So they go wherever those do: through copies and mirrors, and into diffs.
const TagsHeader = "X-Amz-Tagging"

// All but the last of these limits are S3's.
const maxTags, maxTagKeyRunes, maxTagValueRunes, maxEncodedTagsBytes = 10, 128, 256, 8 << 10

// EncodeTags checks tags, and returns the value of their header, which is the same in whatever order they were given.
func EncodeTags(tags url.Values) (string, error) {
	for key, values := range tags {
		if len(values) > 1 {
			return "", errs.New(errs.Invalid, "the tag %.80q is given twice", key)
		}
		isText := utf8.ValidString(key) && utf8.ValidString(values[0])
		fits := utf8.RuneCountInString(key) <= maxTagKeyRunes && utf8.RuneCountInString(values[0]) <= maxTagValueRunes
		if key == "" || !isText || !fits || hasControl(key+values[0]) {
			return "", errs.New(errs.Invalid, "a tag's key has 1 to %d printable characters, and its value up to %d, unlike %.80q", maxTagKeyRunes, maxTagValueRunes, key)
		}
	}
	encoded := tags.Encode()
	if len(tags) > maxTags || len(encoded) > maxEncodedTagsBytes {
		return "", errs.New(errs.Invalid, "an object has at most %d tags, of %d bytes in all when written as in a URL", maxTags, maxEncodedTagsBytes)
	}
	return encoded, nil
}

// CheckTags is EncodeTags for those of a header.
func CheckTags(header string) (string, error) {
	tags, err := url.ParseQuery(header)
	if err != nil {
		return "", errs.New(errs.Invalid, "tags are written as a URL's query is: %v", err)
	}
	return EncodeTags(tags)
}

// hasControl finds what XML could not carry back.
func hasControl(text string) bool {
	return strings.ContainsFunc(text, func(r rune) bool { return unicode.IsControl(r) || r == 0xfffe || r == 0xffff })
}
