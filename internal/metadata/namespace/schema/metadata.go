package schema

import "slices"

// AppendMetadata adds names and values by turns, in the order of the names.
func AppendMetadata(list []string, metadata map[string]string) []string {
	names := make([]string, 0, 8) // It stays on the stack.
	for name, value := range metadata {
		if len(metadata) == 1 {
			return append(list, name, value)
		}
		names = append(names, name)
	}
	slices.Sort(names)
	for _, name := range names {
		list = append(list, name, metadata[name])
	}
	return list
}

// MetadataMap is the inverse. It is nil for an empty list.
func MetadataMap(list []string) map[string]string {
	if len(list) == 0 {
		return nil
	}
	metadata := map[string]string{}
	for i := 1; i < len(list); i += 2 {
		metadata[list[i-1]] = list[i]
	}
	return metadata
}
