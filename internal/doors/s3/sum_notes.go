package s3

import (
	"encoding/base64"
	"encoding/hex"
	"strings"
)

// sumNote is the metadata in which a tool keeps an object's MD5.
type sumNote struct {
	name    string
	hasSum  func(value string) bool
	withSum func(value string, sum []byte) string
}

// sumNoteOf knows the tools that compare by MD5, and fall back on sizes alone. Others are spared the reading of a whole object for its head.
func sumNoteOf(userAgent string) (_ sumNote, comparesSums bool) {
	switch {
	case strings.HasPrefix(userAgent, "rclone/"):
		return sumNote{"md5chksum", rcloneHasSum, rcloneWithSum}, true
	case userAgent == "": // s3cmd is known by giving no name, as every SDK and browser does give one.
		return sumNote{"s3cmd-attrs", s3cmdHasSum, s3cmdWithSum}, true
	}
	return sumNote{}, false
}

func rcloneHasSum(value string) bool { return value != "" }

func rcloneWithSum(_ string, sum []byte) string { return base64.StdEncoding.EncodeToString(sum) }

// s3cmd keeps a list, such as "gid:0/md5:…/mode:33188". An upload with --no-check-md5 leaves the sum out of it.
func s3cmdHasSum(attributes string) bool { return strings.Contains("/"+attributes, "/md5:") }

func s3cmdWithSum(attributes string, sum []byte) string {
	return strings.TrimPrefix(attributes+"/md5:"+hex.EncodeToString(sum), "/")
}
