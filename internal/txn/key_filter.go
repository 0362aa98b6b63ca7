package txn

import "github.com/cespare/xxhash/v2"

// keyFilter is a Bloom filter that spares a temporary database the lookups of keys that it never had. Each key sets three bits of one word.
// With 16 bits for each key, 1% of such lookups remain. A filter that is too small only lets more of them pass.
type keyFilter []uint64

func newKeyFilter(byteCount int64) keyFilter { return make(keyFilter, byteCount/8) }

func (f keyFilter) locateKey(key []byte) (word *uint64, mask uint64) {
	hash := xxhash.Sum64(key)
	return &f[(hash>>32)*uint64(len(f))>>32], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63)
}

func (f keyFilter) addKey(key []byte) {
	word, mask := f.locateKey(key)
	*word |= mask
}

func (f keyFilter) mayContainKey(key []byte) bool {
	word, mask := f.locateKey(key)
	return *word&mask == mask
}
