//go:build !linux

package disk

import "os"

// Only Linux can read past pages that are already cached.

func openDirect(path string) (*os.File, error) { return os.Open(path) }

func dropCachedPages(*os.File) error { return nil }
