package upgrade

import (
	"bytes"
	"net/http"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/scene"
)

const mib = 1 << 20

// stock is a namespace with one of each thing that a release stores, and work that is left unfinished in it.
type stock struct {
	namespace
	keyed                object // a commit with an idempotency key
	keyedVersion         any
	open, doomed, merged string // transactions
	uploadID             string
	firstPart            minio.CompletePart
}

func (s *site) stock(name string, settings object) *stock {
	k := &stock{namespace: s.create(name, with(settings, "block_size", mib))}
	k.makeHistory()
	k.leaveWorkOpen()
	k.survey()
	k.giveKeys()
	return k
}

func (k *stock) makeHistory() {
	typed := object{"content": []byte("{}"), "content_type": "application/json", "metadata": object{"lab": "12"}}
	if k.build != format2 && k.build != format3 {
		typed["s3_headers"] = object{"Cache-Control": "no-store"}
	}
	k.keyed = object{
		"changes": []object{{"path": "notes/typed.json", "put": typed, "if_version": 0}, put("notes/a.txt", "first"), put("empty", "")},
		"options": object{"idempotency_key": "job-1", "message": "the first", "author": "ada"},
	}
	k.keyedVersion = k.do("Commit", k.keyed)["version"]
	k.upload("scans/large.tif", scene.Content(k.name, 2*mib+1000))
	k.do("CreateSnapshot", object{"name": "paper"})
	k.commit(put("notes/a.txt", "second"), put("größe/測.txt", "a name beyond ASCII"), deletion("empty"))
	k.commit(object{"path": "moved/", "recursive": true, "copy": object{"from": "notes/", "move": true}})
	k.do("CreateSnapshot", object{"name": "withdrawn"})
	k.do("DeleteSnapshot", object{"name": "withdrawn"})
	k.commit(object{"path": "notes/", "recursive": true, "restore": object{"from_ref": "paper"}})
	k.merged = k.begin("", put("from-a-transaction", "committed"))
	k.do("CommitTransaction", object{"transaction": k.merged})
	k.completeUpload("parts/whole", k.beginUpload("parts/whole"))
	k.do("CreateSnapshot", object{"name": "thesis"})
	k.noteRead(k.name + "@withdrawn/moved/a.txt")
}

func (k *stock) leaveWorkOpen() {
	k.begin("draft", put("on-a-branch", "merged later"), deletion("moved/a.txt"))
	k.open = k.begin("", put("in-a-transaction", "committed later"))
	k.doomed = k.begin("", put("contested", "too late"))
	k.commit(put("contested", "in time"))
	k.do("BeginTransaction", object{"read_only": true, "ref": "v3"})
	k.uploadID = k.beginUpload("parts/later")
}

func (k *stock) s3() *minio.Core {
	admin := k.admin()
	options := &minio.Options{Creds: credentials.NewStaticV4(admin.AccessKey, admin.SecretKey, ""), Secure: true, Transport: k.http.Transport, Region: "us-east-1"}
	core, err := minio.NewCore(k.Node(k.gateway).Address(), options)
	must(k.t, err)
	return core
}

func (k *stock) part(path, uploadID string, number int, content []byte) minio.CompletePart {
	part, err := k.s3().PutObjectPart(k.t.Context(), k.name, path, uploadID, number, bytes.NewReader(content), int64(len(content)), minio.PutObjectPartOptions{})
	must(k.t, err)
	return minio.CompletePart{PartNumber: number, ETag: part.ETag}
}

func firstPartOf(path string) []byte { return scene.Content(path, 5*mib+7) }

// beginUpload begins a multipart upload, and sends its first part.
func (k *stock) beginUpload(path string) string {
	id, err := k.s3().NewMultipartUpload(k.t.Context(), k.name, path, minio.PutObjectOptions{ContentType: "image/tiff"})
	must(k.t, err)
	k.firstPart = k.part(path, id, 1, firstPartOf(path))
	return id
}

func (k *stock) completeUpload(path, id string) {
	parts := []minio.CompletePart{k.firstPart, k.part(path, id, 2, []byte("the end"))}
	_, err := k.s3().CompleteMultipartUpload(k.t.Context(), k.name, path, id, parts, minio.PutObjectOptions{})
	must(k.t, err)
	k.wantFile(path, string(firstPartOf(path))+"the end")
}

// giveKeys makes a reader's access key, a revoked one and one with no rights, and notes what each may read.
func (k *stock) giveKeys() {
	reads := []object{{"namespace": k.name, "right": "READ"}}
	for name, grants := range map[string][]object{"reader": reads, "revoked": reads, "stranger": nil} {
		made := k.call("CreateKey", object{"name": k.name + "-" + name, "grants": grants})
		key := client.Config{AccessKey: made["access_key"].(string), SecretKey: made["secret_key"].(string)}
		if name == "revoked" {
			k.call("RevokeKey", object{"name": made["name"], "access_key": key.AccessKey})
		}
		if status := k.noteReadBy(&key, k.name+"@paper/notes/a.txt"); (status == http.StatusOK) != (name == "reader") {
			k.t.Fatalf("%s answers the access key %q with %d", k.build, name, status)
		}
	}
	k.noteReadBy(&client.Config{}, k.name+"@paper/notes/a.txt")
}

// finish does the work that was left open, and repeats what must not apply twice.
func (k *stock) finish() {
	k.t.Helper()
	head := k.head()
	if again := k.do("Commit", k.keyed); again["replayed"] != true || again["version"] != k.keyedVersion {
		k.t.Errorf("the commit that made version %v of %s is repeated under its idempotency key, and gets %v", k.keyedVersion, k.name, again)
	}
	if again := k.do("CommitTransaction", object{"transaction": k.merged}); again["replayed"] != true {
		k.t.Errorf("a transaction of %s is committed again, and gets %v", k.name, again)
	}
	k.want("conflict", "CreateSnapshot", object{"name": "withdrawn"})
	k.want("conflict", "CreateSnapshot", object{"name": "paper"})
	k.want("conflict", "CommitTransaction", object{"transaction": k.doomed})

	k.do("Commit", object{"transaction": k.open, "changes": []object{put("also-in-it", "written later")}})
	k.do("CommitTransaction", object{"transaction": k.open})
	k.do("CommitTransaction", object{"transaction": "draft"})
	k.completeUpload("parts/later", k.uploadID)
	k.wantFile("in-a-transaction", "committed later")
	k.wantFile("also-in-it", "written later")
	k.wantFile("on-a-branch", "merged later")
	k.wantFile("contested", "in time")
	k.want("not_found", "Commit", object{"changes": []object{deletion("moved/a.txt")}})
	if now := k.head(); now != head+3 {
		k.t.Errorf("three commits took %s from version %d to %d", k.name, head, now)
	}
}
