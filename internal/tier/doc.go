// Package tier writes and reads the copies of parts, on the disks of all nodes and in the object store. Its subpackage
// mover changes them afterwards.
//
// Invariant: a copy is reserved in the catalog before it is written, and committed only once it is durable and
// verified.
//
// A read tries the local file, a node in the same zone, any node, and then the object. If every copy fails, it catches
// up with the catalog and tries the new locations, so an open reader survives moves.
package tier
