package builtin

import (
	"sync/atomic"

	"github.com/transload/transload/internal/types/sqlvalue"
)

// Environment is the state of the running statement.
type Environment struct {
	sqlvalue.Context
	// Unconverted is the last evaluated argument with MayChangeType, before its conversion to the type that it was bound with.
	Unconverted sqlvalue.Value
	cache       derivedCache
	// Generators belongs to one execution of a statement.
	Generators Generators
}

// ClearCache forgets what was derived from constant arguments. Call it when parameters change.
func (e *Environment) ClearCache() {
	if e.cache.recent != nil && len(e.cache.entries) > 0 {
		clear(e.cache.recent[:])
	}
	clear(e.cache.entries)
}

// lastFunctionNumber numbers the bound functions, so that those of one statement use different slots of a cache.
var lastFunctionNumber atomic.Uint32

type cacheKey struct {
	function       *Function
	index, variant int
}

type cacheEntry struct {
	key   cacheKey
	value any
}

const recentSlotCount = 64

// derivedCache holds what a statement derived from constant arguments.
type derivedCache struct {
	entries map[cacheKey]any
	// recent is a direct-mapped copy of the entries that were read again. It saves the hashing for each row of a scan.
	recent *[recentSlotCount]cacheEntry
}

func (d *derivedCache) find(key cacheKey) (value any, found bool) {
	slot := (uint(key.function.number)*5 + uint(key.index)*2 + uint(key.variant)) % recentSlotCount
	if d.recent != nil && d.recent[slot].key == key {
		return d.recent[slot].value, true
	}
	if value, found = d.entries[key]; found {
		if d.recent == nil {
			d.recent = new([recentSlotCount]cacheEntry)
		}
		d.recent[slot] = cacheEntry{key, value}
	}
	return value, found
}

func (d *derivedCache) add(key cacheKey, value any) {
	if d.entries == nil {
		d.entries = map[cacheKey]any{}
	}
	d.entries[key] = value
}

// The variants of deriveKeyed that are not the index of another argument.
const (
	variantOnly = -1 - iota
	variantValue
	variantExternal
)

// deriveOnce returns derive's result, which is kept for the statement if the argument is constant.
func deriveOnce[T any](c *Call, index int, derive func() T) T {
	return deriveKeyed(c, index, variantOnly, derive)
}

// deriveKeyed is deriveOnce for an argument from which several results, told apart by variant, are derived.
func deriveKeyed[T any](c *Call, index, variant int, derive func() T) T {
	if !c.function.arguments[index].IsConstant {
		return derive()
	}
	key := cacheKey{c.function, index, variant}
	if cached, found := c.cache.find(key); found {
		result, _ := cached.(T) // a nil interface has no type
		return result
	}
	result := derive()
	if !c.HasFailed() {
		c.cache.add(key, result)
	}
	return result
}

// FindDerived returns the value that StoreDerived has kept for function since the last ClearCache, or nil.
func (e *Environment) FindDerived(function *Function) any {
	value, _ := e.cache.find(cacheKey{function, 0, variantExternal})
	return value
}

// StoreDerived keeps a value that the caller derived from the constants of function. It requires that FindDerived returns nil or value.
func (e *Environment) StoreDerived(function *Function, value any) {
	e.cache.add(cacheKey{function, 0, variantExternal}, value)
}
