package dev

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/tidewater-imaging/varve/internal/base/textfile"
)

// ClusterFileName is the file in the cluster's directory that says that it is ready.
const ClusterFileName = "cluster.json"

// ClusterFile is cluster.json. It serves as a client's config file, and also lists the nodes.
type ClusterFile struct {
	// Endpoints are URLs, in the order of Nodes.
	Endpoints  []string `json:"endpoints"`
	ClusterID  string   `json:"cluster_id"`
	S3Endpoint string   `json:"s3_endpoint"`
	Console    string   `json:"console"`
	AccessKey  string   `json:"access_key"`
	SecretKey  string   `json:"secret_key"`
	CAFile     string   `json:"ca_file"`
	Nodes      []Node   `json:"nodes"`
}

// Node is one process of the cluster.
type Node struct {
	Name string `json:"name"`
	PID  int    `json:"pid"`
	Dir  string `json:"dir"`
	// Metrics is a URL.
	Metrics string `json:"metrics"`
	// Command starts the node again.
	Command []string `json:"command"`
}

// ReadClusterFile reads a cluster.json.
func ReadClusterFile(path string) (ClusterFile, error) {
	var file ClusterFile
	err := readJSON(path, &file)
	return file, err
}

func readJSON(path string, into any) error {
	text, err := textfile.Read(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, into); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return writeFile(path, append(text, '\n'))
}

// writeFile makes a private file, and never lets a reader see half of it.
func writeFile(path string, text []byte) error {
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
