// Package differential runs the same statements on real MySQL 8.4 and on Transload. Transload must
// give MySQL's answer, or refuse with error 1235.
package differential
