//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tidewater-imaging/varve/client"
)

const (
	minioNodes = 9
	// varveNodes are the fewest with which it writes stripes of 6+3.
	varveNodes = 10
	port       = ":9400"
)

// cluster is one run of one system.
type cluster struct {
	lan                 *network
	label, program, dir string
	nodes               []*exec.Cmd
	config              client.Config
}

func (c *cluster) configFile() string { return filepath.Join(c.dir, "cluster.json") }

func (c *cluster) start(ctx context.Context) error {
	start := c.startVarve
	if strings.HasPrefix(c.label, "minio") {
		start = c.startMinIO
	}
	if err := start(ctx); err != nil {
		return err
	}
	var err error
	c.config, err = client.LoadConfig(c.configFile())
	return err
}

// startNode gives each node of either system the same number of threads, as `varve dev` would.
func (c *cluster) startNode(ctx context.Context, environment []string, arguments ...string) error {
	node := len(c.nodes)
	log, err := os.Create(filepath.Join(c.dir, fmt.Sprint("node", node, ".log")))
	if err != nil {
		return err
	}
	defer log.Close()
	words := slices.Concat(c.lan.enter(node), []string{c.program}, arguments)
	command := exec.CommandContext(ctx, words[0], words[1:]...)
	threads := max(4, 2*runtime.GOMAXPROCS(0)/minioNodes)
	command.Env = append(environment, "PATH="+os.Getenv("PATH"), "HOME="+c.dir, "GOMAXPROCS="+strconv.Itoa(threads))
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return err
	}
	c.nodes = append(c.nodes, command)
	return nil
}

func addresses(nodes int) (all []string) {
	for node := range nodes {
		all = append(all, hostOf(node)+port)
	}
	return all
}

func (c *cluster) startVarve(ctx context.Context) error {
	token, all := filepath.Join(c.dir, "token"), addresses(varveNodes)
	if _, err := run(ctx, c.program, "token", token); err != nil {
		return err
	}
	for node, address := range all {
		name := fmt.Sprint("n", node)
		err := c.startNode(ctx, nil, "serve", "--dir", filepath.Join(c.dir, name), "--listen", address, "--name", name,
			"--zone", fmt.Sprint("z", node%4), "--join", strings.Join(all[:3], ","), "--token-file", token, "--tls-host", hubHost)
		if err != nil {
			return err
		}
	}
	err := eventually(ctx, func() error {
		_, err := run(ctx, c.program, "init", all[0], "--token-file", token)
		return err
	})
	if err != nil {
		return err
	}
	_, err = run(ctx, c.program, "config", "--token-file", token, "--endpoint", strings.Join(all, ","), c.configFile())
	return err
}

func (c *cluster) startMinIO(ctx context.Context) error {
	certificates := filepath.Join(c.dir, "certs")
	certificate := filepath.Join(certificates, "public.crt")
	if err := os.MkdirAll(filepath.Join(certificates, "CAs"), 0o700); err != nil {
		return err
	}
	var names, endpoints, drives []string
	for node, address := range addresses(minioNodes) {
		names, endpoints = append(names, "IP:"+hostOf(node)), append(endpoints, "https://"+address)
		drives = append(drives, fmt.Sprint("https://", address, c.dir, "/n", node))
	}
	_, err := run(ctx, "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-days", "2", "-subj", "/CN=beside",
		"-addext", "subjectAltName="+strings.Join(names, ","), "-keyout", filepath.Join(certificates, "private.key"), "-out", certificate)
	if err != nil {
		return err
	}
	if err := os.Link(certificate, filepath.Join(certificates, "CAs", "public.crt")); err != nil {
		return err
	}
	const user, password = "beside", "for-this-run-only"
	for _, address := range addresses(minioNodes) {
		environment := []string{
			"MINIO_ROOT_USER=" + user, "MINIO_ROOT_PASSWORD=" + password, "MINIO_STORAGE_CLASS_STANDARD=EC:3",
			"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off",
		}
		if err := c.startNode(ctx, environment, append([]string{"server", "--certs-dir", certificates, "--address", address}, drives...)...); err != nil {
			return err
		}
	}
	text, err := json.Marshal(map[string]any{"endpoints": endpoints, "access_key": user, "secret_key": password, "ca_file": certificate})
	if err != nil {
		return err
	}
	return os.WriteFile(c.configFile(), text, 0o600)
}

// killLast also takes the nodes out of the config, as a load balancer would.
func (c *cluster) killLast(count int) {
	left := len(c.nodes) - count
	for _, node := range c.nodes[left:] {
		_ = node.Process.Kill() // It may have ended already.
		_ = node.Wait()
	}
	c.nodes, c.config.Endpoints = c.nodes[:left], c.config.Endpoints[:min(left, len(c.config.Endpoints))]
}

func (c *cluster) remove() {
	c.killLast(len(c.nodes))
	if err := os.RemoveAll(c.dir); err != nil {
		fmt.Fprintln(os.Stderr, "beside:", err)
	}
}

// cpuSeconds adds up what the living nodes have used, in their programs and in the kernel.
func (c *cluster) cpuSeconds() (seconds float64) {
	const userField, kernelField, ticksPerSecond = 11, 12, 100
	for _, node := range c.nodes {
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", node.Process.Pid))
		if err != nil {
			continue
		}
		_, afterName, _ := strings.Cut(string(text), ") ")
		for _, field := range strings.Fields(afterName)[userField : kernelField+1] {
			ticks, _ := strconv.ParseFloat(field, 64)
			seconds += ticks / ticksPerSecond
		}
	}
	return seconds
}

// eventually is for a cluster that is still starting.
func eventually(ctx context.Context, try func() error) error {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(200 * time.Millisecond) {
		err := try()
		if err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}
