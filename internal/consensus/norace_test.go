//go:build !race

package consensus

const slowLinkChunkSize = 64 << 10
