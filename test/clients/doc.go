// Package clients tests the MySQL protocol of real Transload processes: through Go's driver, and, with the build tag
// mysql, through the client programs and drivers that applications use.
package clients
