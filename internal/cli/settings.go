package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/tidewater-imaging/varve/internal/base/textfile"
)

const settingsHelp = `Each flag of serve can also be a line of the YAML file that --config names, as in "repair-after: 30m", or a variable
of the environment, as in VARVE_REPAIR_AFTER=30m. A flag overrides the environment, and that overrides the file.`

func settingVariable(flag string) string {
	return "VARVE_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// applySettings gives each flag that was left out its value from the environment, or else from the file, if there is one.
func applySettings(flags *pflag.FlagSet, file string) error {
	filed, err := readSettings(flags, file)
	if err != nil {
		return err
	}
	flags.VisitAll(func(flag *pflag.Flag) {
		source := settingVariable(flag.Name)
		value := os.Getenv(source)
		if value == "" {
			source, value = flag.Name+" in "+file, filed[flag.Name]
		}
		if err == nil && !flag.Changed && value != "" {
			if refusal := flag.Value.Set(value); refusal != nil {
				err = fmt.Errorf("%s cannot be %q: %w", source, value, refusal)
			}
		}
	})
	return err
}

// readSettings returns each value as its flag would have it, which is empty for one that is not set.
func readSettings(flags *pflag.FlagSet, file string) (map[string]string, error) {
	if file == "" {
		return nil, nil
	}
	nodes, err := readMapping(file)
	if err != nil {
		return nil, fmt.Errorf("cannot read the settings in %s: %w", file, err)
	}
	settings := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(nodes)) {
		flag, node := flags.Lookup(name), nodes[name]
		if flag == nil {
			return nil, fmt.Errorf("%s has %q, which is no setting of a node", file, name)
		}
		settings[name], err = settingText(flag, &node)
		if err != nil {
			return nil, fmt.Errorf("cannot read the settings in %s: line %d: %s %w", file, node.Line, name, err)
		}
	}
	return settings, nil
}

// readMapping refuses what the YAML library would pass over: a second document, and a key that is null.
func readMapping(file string) (map[string]yaml.Node, error) {
	text, err := textfile.Read(file)
	if err != nil {
		return nil, err
	}
	var nodes map[string]yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		err := decoder.Decode(&document)
		switch {
		case errors.Is(err, io.EOF):
			return nodes, nil
		case err != nil:
			return nil, err
		}
		top := document.Content[0]
		if isNull(top) {
			continue
		}
		if nodes != nil {
			return nil, fmt.Errorf("line %d: a second document begins, and there may be only one", top.Line)
		}
		if err := top.Decode(&nodes); err != nil {
			return nil, err
		}
		for pair := range slices.Chunk(top.Content, 2) {
			if isNull(pair[0]) {
				return nil, fmt.Errorf("line %d: a setting has no name", pair[0].Line)
			}
		}
	}
}

// isNull holds for `null`, `~` and nothing at all. Templates write them for a setting that is not set.
func isNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }

func settingText(flag *pflag.Flag, node *yaml.Node) (string, error) {
	node = cmp.Or(node.Alias, node)
	_, takesList := flag.Value.(pflag.SliceValue)
	switch {
	case isNull(node):
		return "", nil
	case node.Kind != yaml.SequenceNode || !takesList:
		return scalarText(node)
	case len(node.Content) == 0 && flag.Name == "roles":
		return "", errors.New("is an empty list; leave it out for a node that has all of them")
	}
	var values []string
	for _, item := range node.Content {
		value, err := scalarText(cmp.Or(item.Alias, item))
		if err != nil || value == "" {
			return "", errors.New("must be a list of plain values, none of them empty")
		}
		values = append(values, value)
	}
	return strings.Join(values, ","), nil
}

// scalarText keeps the text, since YAML would make a number of the zone 010.
func scalarText(node *yaml.Node) (string, error) {
	textTags := []string{"!!str", "!!int", "!!float", "!!bool", "!!timestamp"}
	switch tag := node.ShortTag(); {
	case node.Kind != yaml.ScalarNode:
		return "", errors.New("must be a plain value")
	case !slices.Contains(textTags, tag):
		return "", fmt.Errorf("has the tag %s, which a node does not follow", tag)
	}
	return node.Value, nil
}
