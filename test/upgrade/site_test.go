package upgrade

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/tidewater-imaging/varve/client"
	"github.com/tidewater-imaging/varve/test/harness"
	"github.com/tidewater-imaging/varve/test/scene"
)

// object is a request or an answer. The tests speak plain JSON, since this build's client may send what a release does not know.
type object = map[string]any

// site is a cluster that goes from build to build.
type site struct {
	*harness.Cluster
	t       *testing.T
	build   build
	gateway string // the node that is asked
	http    *http.Client
	facts   []fact
}

func start(t *testing.T, first build, nodes int, flags ...string) *site {
	// A checkpoint would flush the tables, and a replaced replica would hide what became of the old one.
	flags = append(flags, "--compare-every=1h", "--replace-after=1h", "--txn-ttl=1h")
	s := &site{t: t, build: first, gateway: "n1", http: &http.Client{Transport: harness.Keyless(), Timeout: scene.AnswerBound}}
	s.Cluster = harness.Start(t, harness.Options{Nodes: nodes, Binary: first.path(), ServeArgs: flags})
	t.Cleanup(s.http.CloseIdleConnections)
	return s
}

// crashInto kills every node, so that the logs hold entries which the tables lack, and starts another build on the same folders.
func (s *site) crashInto(next build) {
	s.t.Helper()
	s.KillDev()
	s.startAs(next)
}

func (s *site) startAs(next build) {
	s.t.Helper()
	s.launch(next)
	s.AwaitRecovery()
}

func (s *site) launch(next build, flags ...string) {
	s.t.Helper()
	s.http.CloseIdleConnections()
	if s.build = next; next == thisBuild {
		flags = append(flags, "--compare-every=1s")
	}
	s.UseBuild(next.path(), flags...)
	s.StartDev()
}

// admin returns the first admin key, as the present build has handed it out.
func (s *site) admin() client.Config {
	if s.build != format2 {
		return harness.Admin()
	}
	config, err := client.LoadConfig(s.ConfigFile())
	must(s.t, err)
	return config
}

// send makes one request. A key without a name is nobody's.
func (s *site) send(key client.Config, method, path string, body []byte) (status int, reply []byte, err error) {
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.Node(s.gateway).Endpoint+"/v1/"+path, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	if key.AccessKey != "" {
		request.SetBasicAuth(key.AccessKey, key.SecretKey)
	}
	response, err := s.http.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	reply, err = io.ReadAll(response.Body)
	return response.StatusCode, reply, err
}

// sendUntilAnswered repeats a request until it succeeds or is refused for good.
func (s *site) sendUntilAnswered(key client.Config, method, path string, body []byte) (status int, reply []byte) {
	s.t.Helper()
	harness.Eventually(s.t, fmt.Sprintf("%s to answer %s %.300s", s.build, path, body), func() (err error) {
		status, reply, err = s.send(key, method, path, body)
		if err == nil && (status == http.StatusTooManyRequests || status > http.StatusInternalServerError) {
			return fmt.Errorf("%d %s", status, reply)
		}
		return err
	})
	return status, reply
}

// try calls a method as the admin, and returns the answer or the refusal.
func (s *site) try(method string, request object) (answer object) {
	s.t.Helper()
	body, err := json.Marshal(request)
	must(s.t, err)
	_, reply := s.sendUntilAnswered(s.admin(), http.MethodPost, method, body)
	must(s.t, json.Unmarshal(reply, &answer))
	return answer
}

// call is try for what has to succeed.
func (s *site) call(method string, request object) object {
	s.t.Helper()
	answer := s.try(method, request)
	if answer["error"] != nil {
		s.t.Fatalf("%s refuses %s %.300s: %v", s.build, method, fmt.Sprint(request), answer)
	}
	return answer
}

// newRequestID makes a write safe to repeat.
func (s *site) newRequestID(namespace string) object {
	s.t.Helper()
	described := s.call("GetNamespace", object{"name": namespace})
	return object{"namespace_id": described["id"], "birth_ms": described["logged_ms"], "nonce": nonce()}
}

// command runs the present build's own command line.
func (s *site) command(args ...string) (answer object) {
	s.t.Helper()
	output, err := s.commandLine(args).Output()
	if err != nil {
		s.t.Fatalf("%s: varve %v: %v\n%s", s.build, args, err, output)
	}
	must(s.t, json.Unmarshal(output, &answer))
	return answer
}

func (s *site) commandLine(args []string) *exec.Cmd {
	return exec.CommandContext(s.t.Context(), s.build.path(), append([]string{"--json", "--config", s.ConfigFile(), "--endpoint", s.Node(s.gateway).Endpoint}, args...)...)
}

// wantSound has every replica compare its rows with the others', and audits every namespace.
func (s *site) wantSound() {
	s.t.Helper()
	namespaces := objects(s.call("ListNamespaces", object{})["namespaces"])
	// Agreements are counted by node, so a busy group could stand in for another in one round.
	s.compareReplicas(namespaces)
	s.compareReplicas(namespaces)
	if s.Metric("varve_meta_damage_total") > 0 {
		s.t.Fatal("a log or a table was called damaged")
	}
	for _, namespace := range namespaces {
		if audit := s.call("Audit", object{"namespace": namespace["name"]}); audit["clean"] != true {
			s.t.Errorf("the audit of %s: %v", namespace["name"], audit)
		}
	}
}

// compareReplicas logs an entry in every group, since an idle one is not compared, and waits for the agreements.
func (s *site) compareReplicas(namespaces []object) {
	s.t.Helper()
	before := map[string]float64{}
	for _, node := range s.Running() {
		before[node] = s.NodeMetric(node, "varve_digest_agreements_total")
	}
	s.call("CreateKey", object{"name": strings.ToLower("k" + rand.Text()), "nonce": nonce()})
	for _, entry := range namespaces {
		namespace{s, entry["name"].(string)}.want("not_found", "Commit", object{"changes": []object{deletion("never-there")}})
	}
	harness.Eventually(s.t, "the replicas to be compared", func() error {
		var behind error
		for node, earlier := range before {
			if agreed := s.NodeMetric(node, "varve_digest_agreements_total") - earlier; agreed < s.NodeMetric(node, "varve_replicas") {
				behind = fmt.Errorf("%s has only %v agreements", node, agreed)
			}
		}
		s.wantNoMismatch()
		return behind
	})
}

func nonce() []byte { return []byte(rand.Text()[:16]) }

func objects(list any) (all []object) {
	items, _ := list.([]any)
	for _, item := range items {
		all = append(all, item.(object))
	}
	return all
}

// refusal returns the code of an answer's error, or "".
func refusal(answer object) string {
	failure, _ := answer["error"].(object)
	code, _ := failure["code"].(string)
	return code
}
