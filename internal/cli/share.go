package cli

import (
	"context"
	"errors"
	"net/url"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/base/cite"
	"github.com/tidewater-imaging/varve/internal/base/errs"
)

// defaultPublicRateBytes is about half of a gigabit link.
const defaultPublicRateBytes = 64 << 20

// parsePublicURL takes no path, since S3's tools and the pages' own links begin at the top.
func parsePublicURL(text string) (string, error) {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "https" && u.Scheme != "http" || u.Hostname() == "" || strings.TrimSuffix(text, "/") != u.Scheme+"://"+u.Host {
		return "", errors.New("write a scheme and a host, such as https://data.example.org")
	}
	return strings.TrimSuffix(text, "/"), nil
}

// checkNewConfig comes before a secret is made that is to go into the file.
func checkNewConfig(file string) error {
	if _, err := os.Stat(file); err == nil {
		return invalid("%s exists already", file)
	}
	return nil
}

func (a *app) shareCommand() *cobra.Command {
	var options client.ShareOptions
	var configFile string
	command := a.writing("share varve://NS@SNAPSHOT[/FOLDER/]", "Give somebody a link and an access key that read one snapshot, for a time", 1,
		func(ctx context.Context, c *client.Client, args []string) error {
			address, err := client.ParseAddress(args[0])
			if err != nil {
				return err
			}
			if options.Life == 0 {
				return invalid("say for how long, as in --for 30d")
			}
			if err := checkNewConfig(configFile); err != nil {
				return err
			}
			key, err := c.Share(ctx, address, options)
			if err != nil {
				return err
			}
			if configFile != "" {
				a.saveKey(configFile, c.ClusterID(), &key)
			}
			return a.print(key, func(p page) {
				describeKey(p, key)
				p.line("S3 bucket\t%s--%s", address.Namespace, address.Ref)
			})
		})
	command.Long = `Make a share: a link that opens in a browser, and an access key for Varve's and S3's tools. Both read just that snapshot, or
that folder of it, and are shown only this once. It takes an admin of the namespace, and ends if that one's key loses the right.`
	command.Flags().Var(valueFlag("duration", &options.Life, parseLife), "for", "it works for this `DURATION`, such as 30d")
	command.Flags().StringVar(&options.Note, "note", "", "for whom it is; only the namespace's admins see this `TEXT`")
	command.Flags().StringVar(&configFile, "write-config", "", "put the secret in a new config `FILE` for its holder, and do not show it")
	command.AddCommand(
		a.reading("ls NS", "List a namespace's shares, without their secrets and links", 1, inNamespace(a.listShares)),
		a.writing("rm NS NAME", "Revoke a share for good; it is pending until every gateway refuses it", 2, inNamespace(a.revokeShare)))
	return command
}

func (a *app) listShares(ctx context.Context, c *client.Client, args []string) error {
	shares, err := c.ListShares(ctx, args[0])
	if err != nil {
		return err
	}
	return a.print(shares, func(p page) {
		p.line("NAME\tOPENS\tEXPIRES\tBY\tNOTE")
		for _, share := range shares {
			p.line("%s\t%s\t%s\t%s\t%s", share.Name, strings.TrimSuffix(formatRights(share), ":read"), formatExpiry(share.Expires), share.SharedBy, printable(share.Note))
		}
	})
}

func (a *app) revokeShare(ctx context.Context, c *client.Client, args []string) error {
	if err := c.RevokeShare(ctx, args[0], args[1]); err != nil {
		return err
	}
	return a.print(map[string]string{"revoked": args[1]}, func(p page) { p.line("revoked %s; every gateway refuses it", args[1]) })
}

func (a *app) publishCommand() *cobra.Command {
	var credits client.Credits
	command := a.writing("publish NS NAME", "Let anyone read one snapshot, and give it a page", 2,
		inNamespace(func(ctx context.Context, c *client.Client, args []string) error {
			published, err := c.PublishSnapshot(ctx, args[0], args[1], credits)
			if err != nil {
				return err
			}
			return a.print(published, func(p page) {
				p.line("anyone may now read %s@%s (%s, %s), at\n%s", args[0], args[1], count(published.Files, "file"), formatBytes(published.Bytes), published.URL)
			})
		}))
	command.Long = `Open one snapshot to everyone, and nothing else of its namespace. It gets a page, whose address ` + "`varve snapshot cite`" + ` then gives.
Run it again to change what the page says: the flags that are left out stay as they are. It takes an admin of the namespace.`
	flags := command.Flags()
	flags.StringVar(&credits.Title, "title", "", "the dataset's `TITLE`")
	flags.StringArrayVar(&credits.Creators, "creator", nil, "a creator's `NAME`; repeat it for each, in order")
	flags.StringVar(&credits.License, "license", "", "the licence's SPDX `ID`, such as CC-BY-4.0")
	flags.StringVar(&credits.DOI, "doi", "", "the `DOI` that you have registered for the page")
	return command
}

func (a *app) unpublishCommand() *cobra.Command {
	return a.writing("unpublish NS NAME", "Withdraw a publication; it is pending until every gateway refuses it", 2,
		inNamespace(func(ctx context.Context, c *client.Client, args []string) error {
			if err := c.UnpublishSnapshot(ctx, args[0], args[1]); err != nil {
				return err
			}
			return a.print(map[string]string{"unpublished": args[1]}, func(p page) { p.line("%s@%s is no longer published", args[0], args[1]) })
		}))
}

func (a *app) publicCommand() *cobra.Command {
	return a.reading("public", "List what anyone may read, in the namespaces of which you are an admin", 0,
		func(ctx context.Context, c *client.Client, _ []string) error {
			public, err := c.ListPublic(ctx, "")
			if err != nil {
				return err
			}
			return a.print(public, func(p page) {
				p.line("PUBLIC\tSINCE\tPAGE\tTITLE")
				for _, namespace := range public.Namespaces {
					p.line("%s (all of it)\t\t\t", namespace)
				}
				for _, one := range public.Publications {
					p.line("%s@%s\t%s\t%s\t%s", one.Namespace, one.Snapshot, formatTime(one.Published), one.URL, printable(one.Title))
				}
			})
		})
}

// addPublication gives a citation its page, credits and digest, if the snapshot is published.
func addPublication(ctx context.Context, c *client.Client, cited *cite.Citation) error {
	p, err := c.Publication(ctx, cited.Namespace, cited.Snapshot)
	if errs.Is(err, errs.Invalid) {
		return nil // The cluster runs a release that publishes nothing.
	}
	if p != nil && p.Version == cited.Version {
		cited.URL, cited.Title, cited.Creators, cited.License, cited.DOI = p.URL, p.Title, p.Creators, p.License, p.DOI
		cited.Files, cited.Bytes, cited.Digest = int(p.Files), int64(p.Bytes), p.Digest
	}
	return err
}
