// Package varvepb is the public API: the messages of varve.proto, and the names that go with them in HTTP.
package varvepb

// ContentType marks a body in protobuf's binary encoding. A request that accepts it gets its failures in it too.
const ContentType = "application/protobuf"

// Headers of /v1/files.
const (
	// HeaderAt is, in a reply, the version of the namespace that was read. A read resumes there.
	HeaderAt = "Varve-At"
	// HeaderVersion is, in a reply, the version that last wrote the path.
	HeaderVersion = "Varve-Version"
	// HeaderMetadata carries the user's metadata both ways, encoded like a URL's query.
	HeaderMetadata = "Varve-Metadata"
	// HeaderSHA256 is, in a PUT, the hash in hexadecimal that the body must have.
	HeaderSHA256 = "Varve-Sha256"
	// HeaderIdempotencyKey is, in a PUT, the caller's key.
	HeaderIdempotencyKey = "Idempotency-Key"
)

// HeaderKeyAhead is, in a publish, the idempotency key that its last part will have, encoded like a value of a URL's query.
// The key is then looked up first, so that a repeat needs no room.
const HeaderKeyAhead = "Varve-Key-Ahead"

// HeaderGateways is in replies about a namespace. It lists, as HOST:PORT with spaces between, the gateways to which the
// namespace's small requests should go, so that they form batches. One with StandbyMark before it is for
// when another fails. It is only advice.
const (
	HeaderGateways = "Varve-Gateways"
	StandbyMark    = "+"
)

// HeaderCluster is, in a request, the ID of the cluster that it is meant for. A node of any other refuses it as unavailable.
// The reply to a request without one has the node's own.
const HeaderCluster = "Varve-Cluster"

// HeaderNamespace tells a namespace from an earlier or later one of its name, as NAME=ID. The reply to a read has the one
// that it read. A request may list some, with spaces between, and is not_found if it meets another under such a name.
// It may also list branches, as NAME@BRANCH=ID. A write to such a name is then not_found unless that very branch is open.
const HeaderNamespace = "Varve-Namespace"

// HeaderKnows, with the value KnowsFolders, says that the client takes no path outside a folder's snapshot for deleted. Without it,
// a List or a Diff of such a snapshot is refused unless it keeps within the folder. It is no field, which an older gateway would refuse.
const HeaderKnows, KnowsFolders = "Varve-Knows", "folder-snapshots"

// HeaderBusy is in the replies of a gateway whose answers are late, and keep coming. A second attempt elsewhere would only add to the queue.
const HeaderBusy = "Varve-Busy"

// PreferProcessing, as a request's Prefer header, asks for an interim reply of status 102 if the answer is late.
const PreferProcessing = "processing"

// HeaderDirect must come with that, unless Expect does. A proxy passes on neither, and may take a 102 for the final reply.
const HeaderDirect = "Te"
