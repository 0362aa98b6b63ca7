package rehearsal

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/lexer"
)

var (
	// sessionFunctions depend on the server, the session or chance, or have effects.
	sessionFunctions = strings.Fields(`rand uuid uuid_short random_bytes sysdate sleep benchmark connection_id last_insert_id row_count found_rows
		user session_user system_user current_role roles_graphml version icu_version get_lock release_lock release_all_locks is_free_lock is_used_lock
		load_file source_pos_wait master_pos_wait wait_for_executed_gtid_set ps_current_thread_id ps_thread_id`)
	// orderedFunctions depend on the order in which a plan reads rows.
	orderedFunctions = strings.Fields("group_concat json_arrayagg json_objectagg any_value st_collect")
	// mergingWords keep any one of several strings that their collation finds equal.
	mergingWords = strings.Fields("group distinct distinctrow union intersect except min max")
	// summingFunctions round floating-point numbers by the order of their rows.
	summingFunctions = strings.Fields("sum avg std stddev stddev_pop stddev_samp variance var_pop var_samp")
)

// determinism says which parts of a read's result two correct servers may compute differently.
type determinism struct {
	// dependsOnSession rules out repeating the read at all.
	dependsOnSession bool
	hasArbitraryRows bool
	hasArbitraryText bool
	hasInexactFloats bool
	// limitOffset is the position of the outermost LIMIT, which may choose among equal rows, or zero.
	limitOffset int
}

// analyzeDeterminism also covers every view that text may name. A table of nontransactionalTables rules a read out, as a stored
// function does: a snapshot shows its latest rows, and a read blocks its writers.
func analyzeDeterminism(text, sqlMode string, objects []*catalog.Object, nontransactionalTables ...string) (found determinism) {
	unvisited := map[string][]*catalog.Object{}
	for _, name := range nontransactionalTables {
		unvisited[strings.ToLower(name)] = []*catalog.Object{{Kind: catalog.ObjectFunction}}
	}
	for _, object := range objects {
		unvisited[strings.ToLower(object.Name)] = append(unvisited[strings.ToLower(object.Name)], object)
	}
	found.analyzeText(text, lexer.ParseMode(sqlMode), strings.Contains(sqlMode, "ONLY_FULL_GROUP_BY"), 0, unvisited)
	return found
}

func (d *determinism) analyzeText(text string, mode lexer.Mode, hasStrictGrouping bool, depth int, unvisited map[string][]*catalog.Object) {
	d.dependsOnSession = d.dependsOnSession || lexer.HasVersionComment(text) || systemSchemaPattern.MatchString(text)
	for cursor := lexer.NewCursor(text, mode); cursor.Token.Kind != lexer.End; {
		token := cursor.Advance()
		if token.Kind != lexer.Word && token.Kind != lexer.QuotedIdentifier && token.Kind != lexer.Symbol {
			continue
		}
		name, isCall := strings.ToLower(token.Unquote(mode)), cursor.Token.Is("(")
		switch {
		case token.Is("("):
			depth++
		case token.Is(")"):
			depth--
		case token.Is("@"), token.Is("CURRENT_USER"), isCall && slices.Contains(sessionFunctions, name):
			d.dependsOnSession = true
		case token.Is("LIMIT") && depth == 0:
			d.limitOffset = token.Offset
		case token.Is("LIMIT"), token.Is("OVER"), isCall && slices.Contains(orderedFunctions, name):
			d.hasArbitraryRows = true
		case slices.Contains(mergingWords, name):
			d.hasArbitraryText, d.hasArbitraryRows = true, d.hasArbitraryRows || !hasStrictGrouping
		case isCall && (slices.Contains(summingFunctions, name) || name == "count" || strings.HasPrefix(name, "bit_")):
			d.hasInexactFloats, d.hasArbitraryRows = true, d.hasArbitraryRows || !hasStrictGrouping
		}
		objects := unvisited[name]
		for _, object := range objects {
			d.dependsOnSession = d.dependsOnSession || object.Kind == catalog.ObjectFunction
			if delete(unvisited, name); object.Kind == catalog.ObjectView {
				d.analyzeText(object.Body, lexer.ParseMode(object.SQLMode), hasStrictGrouping, 1, unvisited)
			}
		}
	}
}
