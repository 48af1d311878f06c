package s3

import (
	"bytes"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/internal/cli/dev"
	"github.com/tidewater-imaging/varve/test/harness"
)

// oddTree has one file that each tool is set to send in parts.
func oddTree() map[string][]byte {
	tree := map[string][]byte{"empty": {}, "models/large.bin": randomBytes(0, 17*mib+1)}
	for i, name := range []string{
		"a b/c  d.txt", " leading and trailing ", "plus+and%20percent%2F", "q?x=1&y=2#z", "quote\"s'<&>", "tilde~star*(1),;=@$![]{}^`|",
		"ünï/日本語/🛰.tif", "back\\slash:colon", ".hidden/...", "deep/1/2/3/4/5/6/7/8/9", strings.Repeat("long", 60),
	} {
		tree[name] = randomBytes(byte(i+1), 1000*i+1)
	}
	return tree
}

func wantTree(t *testing.T, dir string, want map[string][]byte) {
	t.Helper()
	got := map[string][]byte{}
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			got[strings.TrimPrefix(path, dir+"/")], err = os.ReadFile(path)
		}
		return err
	}))
	if !maps.EqualFunc(got, want, bytes.Equal) {
		t.Errorf("%s differs; it has %q", dir, slices.Sorted(maps.Keys(got)))
	}
}

// lab is one of the 40: a bucket, a key that may only write there, and a tree on its disk.
type lab struct {
	*testing.T
	cluster           *harness.Cluster
	bucket, dir, back string
	tree              map[string][]byte
	environment       []string
}

func newLab(t *testing.T, c *harness.Cluster, bucket string) *lab {
	l := &lab{T: t, cluster: c, bucket: bucket, dir: t.TempDir(), back: t.TempDir(), tree: oddTree()}
	for name, data := range l.tree {
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(l.dir, name)), 0o700))
		must(t, os.WriteFile(filepath.Join(l.dir, name), data, 0o600))
	}
	admin(t, c).ok("PUT /"+bucket, nil)
	key, err := c.Client().CreateKey(t.Context(), bucket, client.KeyOptions{Rights: map[string]client.Right{bucket: client.WriteRight}})
	must(t, err)
	file, err := dev.ReadClusterFile(filepath.Join(c.Dir(), dev.ClusterFileName))
	must(t, err)
	l.environment = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + t.TempDir(), "LANG=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true", "AWS_MAX_ATTEMPTS=1",
		"AWS_ENDPOINT_URL=" + file.S3Endpoint, "AWS_ACCESS_KEY_ID=" + key.AccessKey, "AWS_SECRET_ACCESS_KEY=" + key.SecretKey,
		"RCLONE_CONFIG_VARVE_TYPE=s3", "RCLONE_CONFIG_VARVE_PROVIDER=Other", "RCLONE_CONFIG_VARVE_ENV_AUTH=true",
		"RCLONE_CONFIG_VARVE_ENDPOINT=" + file.S3Endpoint, "RCLONE_S3_UPLOAD_CUTOFF=8M",
	}
	return l
}

// overTLS makes the tools send their bodies unsigned, in chunks, with a checksum at the end.
func (l *lab) overTLS() {
	l.environment = append(l.environment, "AWS_ENDPOINT_URL="+l.cluster.Endpoints()[1], "AWS_CA_BUNDLE="+l.cluster.Config().CAFile)
}

func (l *lab) run(tool string, args ...string) string {
	l.Helper()
	command := exec.CommandContext(l.Context(), filepath.Join("../../.tools", tool), args...)
	command.Env = l.environment
	output, err := command.CombinedOutput()
	if err != nil {
		l.Fatalf("%s %q: %v\n%s", tool, args, err, output)
	}
	return string(output)
}

// wantRoundTrip also reads the tree through the native door, which checks every block's hash.
func (l *lab) wantRoundTrip() {
	l.Helper()
	wantTree(l.T, l.back, l.tree)
	native := l.TempDir()
	l.cluster.Varve("get", "-r", "varve://"+l.bucket+"/tree/", native).OK(l)
	wantTree(l.T, native, l.tree)
	if etag := admin(l.T, l.cluster).ok("HEAD /"+l.bucket+"/tree/models/large.bin", nil).header.Get("Etag"); !strings.Contains(etag, "-") {
		l.Errorf("the large file was not sent in parts: its ETag is %s", etag)
	}
	before := head(l.T, l.cluster, l.bucket)
	if l.cluster.Varve("sync", l.dir, "varve://"+l.bucket+"/tree/").OK(l); head(l.T, l.cluster, l.bucket) != before {
		l.Error("varve sync found a difference")
	}
	wantCleanAudit(l.T, l.cluster, l.bucket)
}

func TestRealClientsRoundTripATreeWithOddNamesAndAMultipartFile(t *testing.T) {
	t.Parallel()
	for _, script := range [][]string{{"need-python.sh", "test/s3/testdata/requirements.txt"}, {"need-rclone.sh"}} {
		if output, err := exec.Command("../../scripts/"+script[0], script[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", script[0], err, output)
		}
	}
	c := start(t)
	for name, use := range map[string]func(*lab){
		"boto3": useBoto3, "boto3-tls": func(l *lab) { l.overTLS(); useBoto3(l) },
		"aws": useAWS, "aws-tls": func(l *lab) { l.overTLS(); useAWS(l) },
		"rclone": useRclone, "rclone-txn": useRcloneInATransaction,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLab(t, c, name)
			use(l)
			l.wantRoundTrip()
		})
	}
}

func useBoto3(l *lab) { l.run("python/bin/python", "testdata/use_boto3.py", l.bucket, l.dir, l.back) }

func useAWS(l *lab) {
	aws := func(args ...string) string {
		return l.run("python/bin/python", append([]string{"-m", "awscli", "s3"}, args...)...)
	}
	first, second := "s3://"+l.bucket+"/first/", "s3://"+l.bucket+"/tree/"
	aws("sync", l.dir, first)
	aws("mv", "--recursive", first, second)
	aws("sync", second, l.back)
	if listed := strings.Fields(aws("ls", "s3://"+l.bucket)); !slices.Equal(listed, []string{"PRE", "tree/"}) {
		l.Errorf("ls shows %q", listed)
	}
}

func (l *lab) rclone(args ...string) string {
	l.Helper()
	return l.run("rclone", append(args, "--retries", "1")...)
}

func useRclone(l *lab) {
	remote := "varve:" + l.bucket + "/tree"
	admin(l.T, l.cluster).ok("PUT /"+l.bucket+"/tree/stray", []byte("for sync to delete"))
	l.rclone("sync", l.dir, remote)
	if report := l.rclone("check", l.dir, remote); strings.Contains(report, "could not be checked") {
		l.Errorf("not every MD5 was compared:\n%s", report)
	}
	l.rclone("sync", remote, l.back)
}

func useRcloneInATransaction(l *lab) {
	txn, err := l.cluster.Client().Begin(l.Context(), l.bucket, client.BeginOptions{})
	must(l.T, err)
	remote := "varve:" + l.bucket + "--" + txn.Ref + "/tree"
	l.rclone("sync", l.dir, remote)
	l.rclone("check", l.dir, remote)
	if keys := admin(l.T, l.cluster).ok("GET /"+l.bucket, nil).all("Key"); len(keys) > 0 {
		l.Errorf("before the commit, others see %q", keys)
	}
	if outcome, err := txn.Commit(l.Context(), client.PublishOptions{}); err != nil || outcome.Version != 1 {
		l.Fatalf("the commit gave %+v, %v", outcome, err)
	}
	l.cluster.Varve("snapshot", "create", "varve://"+l.bucket, "paper-2027").OK(l)
	l.rclone("sync", "varve:"+l.bucket+"--paper-2027/tree", l.back)
}
