package cli

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
)

const (
	addressScheme = "varve://"
	// completionTimeout is short, since someone is waiting with a finger on the key.
	completionTimeout = 2 * time.Second
)

// addCompletions has the shell complete addresses, and the arguments that a usage line calls NS, or NAME under `ns` and `node`.
func (a *app) addCompletions(command *cobra.Command) {
	for _, child := range command.Commands() {
		a.addCompletions(child)
	}
	if command.HasSubCommands() {
		return
	}
	command.ValidArgsFunction = func(command *cobra.Command, args []string, word string) ([]string, cobra.ShellCompDirective) {
		usage, group := strings.Fields(command.Use), command.Parent().Name()
		switch {
		case strings.HasPrefix(word, addressScheme):
			return a.complete(command.Context(), word, completeAddress)
		case group == "node" && len(usage) > 1:
			return a.complete(command.Context(), word, nodeNames)
		case len(args) == 0 && (slices.Contains(usage, "NS") || group == "ns" && slices.Contains(usage, "NAME")):
			return a.complete(command.Context(), word, namespaceNames)
		}
		return nil, cobra.ShellCompDirectiveDefault
	}
}

// complete offers nothing if the cluster cannot be asked.
func (a *app) complete(ctx context.Context, word string, list func(context.Context, *client.Client, string) []string) ([]string, cobra.ShellCompDirective) {
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	c, err := a.connect(0)
	if err != nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	defer c.Close()
	offers := slices.DeleteFunc(list(ctx, c, word), func(offer string) bool { return !strings.HasPrefix(offer, word) || printable(offer) != offer })
	if slices.ContainsFunc(offers, func(offer string) bool { return strings.HasSuffix(offer, "/") }) {
		return offers, cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveNoSpace
	}
	return offers, cobra.ShellCompDirectiveNoFileComp
}

func nodeNames(ctx context.Context, c *client.Client, _ string) (names []string) {
	nodes, _ := c.ListNodes(ctx)
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

func namespaceNames(ctx context.Context, c *client.Client, _ string) (names []string) {
	namespaces, _ := c.ListNamespaces(ctx)
	for _, ns := range namespaces {
		names = append(names, ns.Name)
	}
	return names
}

func completeAddress(ctx context.Context, c *client.Client, word string) (offers []string) {
	host, path, hasPath := strings.Cut(strings.TrimPrefix(word, addressScheme), "/")
	namespace, ref, hasRef := strings.Cut(host, "@")
	switch {
	case hasPath:
		page, _ := c.List(ctx, client.Address{Namespace: namespace, Ref: ref, Path: path}, client.ListOptions{})
		for _, file := range page.Files {
			offers = append(offers, addressScheme+host+"/"+file.Path)
		}
	case hasRef:
		snapshots, _ := c.ListSnapshots(ctx, namespace)
		for _, snapshot := range snapshots {
			offers = append(offers, addressScheme+namespace+"@"+snapshot.Name+"/")
		}
	default:
		for _, name := range namespaceNames(ctx, c, "") {
			offers = append(offers, addressScheme+name+"/")
		}
	}
	return offers
}
