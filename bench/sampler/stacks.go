package sampler

import (
	"path"
	"regexp"
	"strconv"
	"strings"
)

var (
	countPattern = regexp.MustCompile(`(?m)^(\d+) @`)
	framePattern = regexp.MustCompile(`(?m)^#\t\S+\t+\S+/transload/internal/(\S+)\+0x`)
	// callerPattern matches the functions of the migration and of SQL statements.
	callerPattern = regexp.MustCompile(`^(migration|sql|txn)[/.]`)
	// decorationPattern matches the parts of a function's name that mark a pointer receiver, a closure or a type argument.
	decorationPattern = regexp.MustCompile(`[(*)]|\.(func|gowrap)\d+|-range\d+|\.\d+|\[.*\]`)
)

// countGoroutines returns the number of goroutines at each call site of a goroutine profile in the text format.
// A site is the innermost function of Transload, followed by the innermost other one that callerPattern matches. Other goroutines are omitted.
func countGoroutines(profile string) map[string]int {
	counts := map[string]int{}
	for stack := range strings.SplitSeq(profile, "\n\n") {
		header, innermost := countPattern.FindStringSubmatch(stack), ""
		for _, frame := range framePattern.FindAllStringSubmatch(stack, -1) {
			function := decorationPattern.ReplaceAllString(path.Base(frame[1]), "")
			if innermost == "" {
				innermost = function
			} else if header != nil && function != innermost && callerPattern.MatchString(frame[1]) {
				count, _ := strconv.Atoi(header[1])
				counts[innermost+" < "+function] += count
				break
			}
		}
	}
	return counts
}
