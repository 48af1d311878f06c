package cluster

// SeedAt founds a root as a build whose newest level that was.
var SeedAt = seedAt
