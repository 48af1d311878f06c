package cli

import (
	"fmt"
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
	filed, err := readSettings(file)
	if err != nil {
		return fmt.Errorf("cannot read the settings in %s: %w", file, err)
	}
	for _, name := range slices.Sorted(maps.Keys(filed)) {
		if flags.Lookup(name) == nil {
			return fmt.Errorf("%s has %q, which is no setting of a node", file, name)
		}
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

// readSettings returns each value as a flag would have it. It keeps the text, since YAML would make a number of the zone 010.
func readSettings(file string) (map[string]string, error) {
	if file == "" {
		return nil, nil
	}
	text, err := textfile.Read(file)
	if err != nil {
		return nil, err
	}
	var nodes map[string]yaml.Node
	if err := yaml.Unmarshal(text, &nodes); err != nil {
		return nil, err
	}
	settings := map[string]string{}
	for name, node := range nodes {
		values := []string{node.Value}
		if node.Kind != yaml.ScalarNode && node.Decode(&values) != nil {
			return nil, fmt.Errorf("line %d: %s must be a value, or a list of values", node.Line, name)
		}
		settings[name] = strings.Join(values, ",")
	}
	return settings, nil
}
