package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/transload/transload/internal/cli/progress"
	"github.com/transload/transload/internal/migration/copier"
)

// maxListedItemCount bounds each list of tables or databases in text output. --json has complete lists.
const maxListedItemCount = 10

func truncateList[Item any](items []Item) []Item { return items[:min(len(items), maxListedItemCount)] }

// describeOmittedItems returns "" if truncateList keeps all of itemCount items.
func describeOmittedItems(itemCount int) string {
	if itemCount <= maxListedItemCount {
		return ""
	}
	return fmt.Sprintf("and %s more (see --json)", humanize.Comma(int64(itemCount-maxListedItemCount)))
}

func formatShortList(items []string, separator string) string {
	return strings.TrimSuffix(strings.Join(truncateList(items), separator)+" "+describeOmittedItems(len(items)), " ")
}

func listIncompleteTables(tables []copier.TableStatus) []copier.TableStatus {
	return slices.DeleteFunc(slices.Clone(tables), func(table copier.TableStatus) bool { return table.Complete })
}

func describeTableCounts(tables []copier.TableStatus) string {
	if len(tables) == 0 {
		return ""
	}
	completeCount := len(tables) - len(listIncompleteTables(tables))
	return fmt.Sprintf("%s of %s complete", humanize.Comma(int64(completeCount)), humanize.Comma(int64(len(tables))))
}

// printTableProgress lists the incomplete tables with the most remaining bytes.
func printTableProgress(output io.Writer, tables []copier.TableStatus) {
	if tables = listIncompleteTables(tables); len(tables) == 0 {
		return
	}
	slices.SortStableFunc(tables, func(left, right copier.TableStatus) int {
		return cmp.Compare(right.EstimatedBytes-right.CopiedBytes, left.EstimatedBytes-left.CopiedBytes)
	})
	writer := newTableWriter(output)
	defer writer.Flush()
	fmt.Fprintln(writer, "\nINCOMPLETE TABLE\tROWS\tBYTES\tESTIMATED BYTES")
	for _, table := range truncateList(tables) {
		fmt.Fprintf(writer, "%s.%s\t%s\t%s\t%s\n", table.Database, table.Name, humanize.Comma(table.CopiedRows),
			progress.FormatBytes(table.CopiedBytes), progress.FormatBytes(table.EstimatedBytes))
	}
	if omitted := describeOmittedItems(len(tables)); omitted != "" {
		fmt.Fprintln(writer, omitted)
	}
}
