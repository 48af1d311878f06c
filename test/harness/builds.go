package harness

// UseBuild makes the next StartDev run another build of varve, with further flags for every node.
func (c *Cluster) UseBuild(binary string, serveArgs ...string) {
	c.command = append(append([]string{binary}, c.command[1:]...), serveArgs...)
}

// Install makes the next Restart of one node run another build.
func (c *Cluster) Install(binary, name string) { c.Node(name).Command[0] = binary }
