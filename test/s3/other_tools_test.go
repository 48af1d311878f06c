package s3

import (
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tidewater-imaging/varve/client"
)

func TestOtherToolsWorkOnFilesFromANativeDoor(t *testing.T) {
	t.Parallel()
	if output, err := exec.Command("../../scripts/need-crt.sh").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	c := start(t)
	for name, use := range map[string]func(*lab){
		"s3cmd": s3cmdSyncsChangesOfEqualSize, "crt": theCRTReadsAnEmptyFile, "minio": minioListsWithMetadata,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			use(newLab(t, c, name))
		})
	}
}

func (l *lab) publish(changes ...client.Change) {
	l.Helper()
	_, err := l.cluster.Client().Publish(l.Context(), l.bucket, changes, client.PublishOptions{})
	must(l.T, err)
}

func (l *lab) host() string {
	endpoint, err := url.Parse(l.cluster.Endpoints()[0])
	must(l.T, err)
	return endpoint.Host
}

func s3cmdSyncsChangesOfEqualSize(l *lab) {
	sync := func(from, to string) {
		l.run("python/bin/python", "../../.tools/python/bin/s3cmd", "-c", os.DevNull, "--no-ssl", "--region=us-east-1",
			"--host="+l.host(), "--host-bucket="+l.host(), "sync", from, to)
	}
	publishAll := func(content string) {
		file := client.Bytes([]byte(content))
		l.publish(client.Put("plain", file), client.Put("with-attributes", file).WithMetadata(map[string]string{"s3cmd-attrs": "mode:33188"}))
	}
	remote, local := "s3://"+l.bucket+"/", l.back+"/"
	for _, content := range []string{"old", "new"} {
		publishAll(content)
		sync(remote, local)
		wantTree(l.T, l.back, map[string][]byte{"plain": []byte(content), "with-attributes": []byte(content)})
	}

	before := head(l.T, l.cluster, l.bucket)
	sync(local, remote)
	if head(l.T, l.cluster, l.bucket) != before {
		l.Error("equal files were sent again")
	}
	must(l.T, os.WriteFile(filepath.Join(l.back, "plain"), []byte("3rd"), 0o600))
	sync(local, remote)
	admin(l.T, l.cluster).wantObject("/"+l.bucket+"/plain", "3rd")
}

func theCRTReadsAnEmptyFile(l *lab) {
	l.publish(client.Put("_SUCCESS", client.Bytes(nil)), client.Put("part-0", client.Bytes([]byte("rows"))))
	l.environment = append(l.environment, "PYTHONPATH=../../.tools/crt")
	l.run("python/bin/python", "testdata/use_crt.py", l.bucket, l.back, "_SUCCESS", "part-0")
	wantTree(l.T, l.back, map[string][]byte{"_SUCCESS": {}, "part-0": []byte("rows")})
}

// These are the listing and the read of `mc mirror --preserve`.
func minioListsWithMetadata(l *lab) {
	l.publish(client.Put("a", client.Bytes(nil)))
	config := l.cluster.Config()
	s3, err := minio.New(l.host(), &minio.Options{Creds: credentials.NewStaticV4(config.AccessKey, config.SecretKey, ""), Region: "us-east-1"})
	must(l.T, err)
	var keys []string
	for object := range s3.ListObjects(l.Context(), l.bucket, minio.ListObjectsOptions{WithMetadata: true}) {
		must(l.T, object.Err)
		keys = append(keys, object.Key)
	}
	if len(keys) != 1 || keys[0] != "a" {
		l.Errorf("it lists %q", keys)
	}

	var withTags minio.GetObjectOptions
	withTags.Set("X-Amz-Tagging-Directive", "ACCESS")
	body, _, _, err := minio.Core{Client: s3}.GetObject(l.Context(), l.bucket, "a", withTags)
	must(l.T, err)
	must(l.T, body.Close())
}
