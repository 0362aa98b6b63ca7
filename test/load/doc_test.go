// Package load_test tests the load, the preflight and verification against running sources.
package load_test
