// Package proofjoin is the client of a proofjoin cluster, a replicated document store in which
// every answer carries a proof under a root that a quorum has signed.
//
// Open one [Client] per process from the cluster's cluster.json, which is all that it trusts, and
// one [Session] per user. [Session.Query] returns only verified, fresh and complete answers, and
// [Session.Write] returns only verified receipts. Both retry and hedge across replicas, so a dead,
// slow or lying replica costs time and nothing else.
//
// Package social has a typed feed query for the bundled schema.
package proofjoin
