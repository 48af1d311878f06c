package bind

import (
	"cmp"

	"github.com/tidewater-imaging/varve/internal/base/names"
	"github.com/tidewater-imaging/varve/internal/metadata/level"
	"github.com/tidewater-imaging/varve/proto/varvepb"
)

// IsAtLevel goes by this node's map.
func (n *Namespaces) IsAtLevel(needed uint32) bool { return n.maps.Map().ClusterLevel() >= needed }

// CheckLabels refuses those that are malformed, and any while some replica might not know of labels.
func (n *Namespaces) CheckLabels(labels []string) error {
	if len(labels) == 0 {
		return nil
	}
	return cmp.Or(names.CheckLabels(labels), n.CheckLevel(level.Three, "a label"))
}

// CheckProtected refuses that setting while some replica might not obey it.
func (n *Namespaces) CheckProtected(settings *varvepb.Settings) error {
	if settings == nil || settings.Protected == nil {
		return nil
	}
	return n.CheckLevel(level.Three, "a protected namespace")
}
