package upgrade

import (
	"fmt"
	"net/http"
	"strconv"
)

// namespace makes the writes to one namespace.
type namespace struct {
	*site
	name string
}

func scheme(data, parity int) object { return object{"data": data, "parity": parity} }

func (s *site) create(name string, settings object) namespace {
	s.t.Helper()
	s.call("CreateNamespace", object{"name": name, "settings": settings})
	return namespace{s, name}
}

func put(path, content string) object {
	return object{"path": path, "put": object{"content": []byte(content)}}
}

func deletion(path string) object { return object{"path": path, "delete": object{}} }

// with returns an object with one more field.
func with(o object, field string, value any) object {
	o[field] = value
	return o
}

// write calls a method that takes a request ID, and returns the answer or the refusal.
func (n namespace) write(method string, request object) object {
	n.t.Helper()
	switch id := n.newRequestID(n.name); method {
	case "Commit", "CommitTransaction":
		options, _ := request["options"].(object)
		if options == nil {
			options = object{}
		}
		request["options"] = with(options, "request_id", id)
	default:
		request["request_id"] = id
	}
	if method == "UpdateNamespace" {
		return n.try(method, with(request, "name", n.name))
	}
	return n.try(method, with(request, "namespace", n.name))
}

// want is write for what must be refused with that code, or must succeed if there is none.
func (n namespace) want(code, method string, request object) object {
	n.t.Helper()
	answer := n.write(method, request)
	if refusal(answer) != code {
		n.t.Fatalf("%s answers %s %.500s with %v, want %q", n.build, method, fmt.Sprint(request), answer, code)
	}
	return answer
}

func (n namespace) do(method string, request object) object {
	n.t.Helper()
	return n.want("", method, request)
}

// commit returns the version, which JSON has as text.
func (n namespace) commit(changes ...object) string {
	n.t.Helper()
	return n.do("Commit", object{"changes": changes})["version"].(string)
}

// begin opens a transaction, or with a name a branch, makes the changes in it, and returns its ref.
func (n namespace) begin(branch string, changes ...object) string {
	n.t.Helper()
	ref := n.do("BeginTransaction", object{"branch": branch})["transaction"].(string)
	n.do("Commit", object{"transaction": ref, "changes": changes})
	return ref
}

func (n namespace) upload(path string, content []byte) {
	n.t.Helper()
	if status, reply := n.sendUntilAnswered(n.admin(), http.MethodPut, "files/"+n.name+"/"+path, content); status != http.StatusOK {
		n.t.Fatalf("%s refuses %s: %s", n.build, path, reply)
	}
}

func (n namespace) wantFile(path, want string) {
	n.t.Helper()
	if _, got := n.sendUntilAnswered(n.admin(), http.MethodGet, "files/"+n.name+"/"+path, nil); string(got) != want {
		n.t.Errorf("%s reads %s of %s as %.200q, want %.200q", n.build, path, n.name, got, want)
	}
}

func (n namespace) head() int {
	n.t.Helper()
	head, err := strconv.Atoi(n.call("GetNamespace", object{"name": n.name})["head"].(string))
	must(n.t, err)
	return head
}
