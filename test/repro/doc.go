// Package repro runs, with the build tag repro, scripts that each check one promise on real processes. See README.md.
package repro
