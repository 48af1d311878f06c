package client

import (
	"path"
	"strings"
)

// ContentTypeOf returns the media type that every client gives a file at this path, or "" if its extension has none.
// The type is part of what an idempotency key and a diff compare, so the machine's own table is not asked, and this one cannot change.
func ContentTypeOf(filePath string) string {
	switch extension := strings.Map(lowerASCII, strings.TrimPrefix(path.Ext(filePath), ".")); extension {
	case "png", "gif", "webp", "jp2", "jpeg", "tiff":
		return "image/" + extension
	case "jpg":
		return "image/jpeg"
	case "tif":
		return "image/tiff"
	case "json", "pdf", "xml", "zip", "yaml":
		return "application/" + extension
	case "geojson":
		return "application/geo+json"
	case "parquet":
		return "application/vnd.apache.parquet"
	case "gz":
		return "application/gzip"
	case "csv", "html":
		return "text/" + extension
	case "md":
		return "text/markdown"
	case "txt", "log":
		return "text/plain"
	}
	return ""
}

// lowerASCII leaves other letters alone, since languages differ on those.
func lowerASCII(r rune) rune {
	if 'A' <= r && r <= 'Z' {
		return r - 'A' + 'a'
	}
	return r
}
