package dump

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/stretchr/testify/require"
)

const (
	testGTIDSet = "3f837255-0a92-11f2-870e-02fc00000001:1-10,3f837255-0a92-11f2-870e-02fc00000002:4"
	testHeader  = `-- MySQL dump 10.13
-- Host: 127.0.0.1    Database: shop
/*!50503 SET NAMES utf8mb4 */;
/*!40103 SET @OLD_TIME_ZONE=@@TIME_ZONE */;
/*!40103 SET TIME_ZONE='+00:00' */;
/*!40101 SET @OLD_SQL_MODE=@@SQL_MODE, SQL_MODE='NO_AUTO_VALUE_ON_ZERO' */;
`
	testPosition = "SET @@GLOBAL.GTID_PURGED=/*!80000 '+'*/ '3f837255-0a92-11f2-870e-02fc00000001:1-10,\n3f837255-0a92-11f2-870e-02fc00000002:4';\n"
	testBody     = "CREATE TABLE `a;b` (`id` int, `note` text COMMENT 'it''s; fine');\n" +
		"LOCK TABLES `a;b` WRITE;\n/*!40000 ALTER TABLE `a;b` DISABLE KEYS */;\n" +
		"INSERT INTO `a;b` VALUES (1,'x;\\'y\\\\'),(-2.5e3,NULL),(3,_binary '\\0\\n'),(4,0x4142),(b'101',''),(6,'a''b');\n" +
		"UNLOCK TABLES;\n/*!50003 SET sql_mode = 'NO_BACKSLASH_ESCAPES' */ ;\nDELIMITER ;;\n" +
		"CREATE PROCEDURE p() BEGIN -- it's\n SELECT '\\'; END ;;\nDELIMITER ;\n/*!50003 SET sql_mode = @saved_sql_mode */ ;\n"
	testFooter = "/*!40111 SET SQL_NOTES=@OLD_SQL_NOTES */;\n\n-- Dump completed on 2027-01-07 12:09:10\n"
	testDump   = testHeader + testPosition + testBody + testFooter
)

var expectedEvents = []string{
	"shop NO_AUTO_VALUE_ON_ZERO: CREATE TABLE `a;b` (`id` int, `note` text COMMENT 'it''s; fine')",
	`shop.a;b: 1"1" 2"x;'y\\"`, `shop.a;b: 1"-2.5e3" 0""`, `shop.a;b: 1"3" 3"\x00\n"`, `shop.a;b: 1"4" 3"AB"`,
	`shop.a;b: 1"5" 2""`, `shop.a;b: 1"6" 2"a'b"`,
	"shop NO_BACKSLASH_ESCAPES: CREATE PROCEDURE p() BEGIN -- it's\n SELECT '\\'; END ",
}

type recordingHandler struct {
	mutex  sync.Mutex
	events []string
}

func (h *recordingHandler) ExecuteDDL(_ context.Context, statement Statement) error {
	h.events = append(h.events, statement.Database+" "+statement.SQLMode+": "+strings.ReplaceAll(statement.SQL, "\r", ""))
	return nil
}

func (h *recordingHandler) LoadBatch(_ context.Context, batch *Batch) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return batch.VisitRows(func(cells []Cell) error {
		event := batch.Database + "." + batch.Table + ":"
		for _, cell := range cells {
			event += fmt.Sprintf(" %d%q", cell.Kind, cell.Data)
		}
		h.events = append(h.events, event)
		return nil
	})
}

func writeFile(t *testing.T, directory, name, content string) string {
	path := filepath.Join(directory, name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func compress(t *testing.T, content string) string {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, err := writer.Write([]byte(content))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return buffer.String()
}

func readDump(ctx context.Context, path string) (*Dump, []string, error) {
	dump, err := Open(ctx, path)
	if err != nil {
		return nil, nil, err
	}
	handler := &recordingHandler{}
	err = dump.Read(ctx, 2, handler)
	return dump, handler.events, err
}

func TestMysqldumpFormsGiveTheSameContent(t *testing.T) {
	commentedPosition := "/* SET @@GLOBAL.GTID_PURGED='+" + testGTIDSet + "';*/\n"
	for name, content := range map[string]string{
		"plain":           testDump,
		"gzip":            compress(t, testDump),
		"CRLF":            strings.ReplaceAll(testDump, "\n", "\r\n"),
		"byte order mark": "\ufeff" + testDump,
		"trailing spaces": strings.Replace(testDump, "shop\n", "shop  \n", 1),
		"no last newline": strings.TrimSpace(testDump),
		"commented GTIDs": testHeader + commentedPosition + testBody + testFooter,
		"long comment":    testHeader + "-- " + strings.Repeat("x", initialBufferBytes) + "\n" + testPosition + testBody + testFooter,
	} {
		t.Run(name, func(t *testing.T) {
			dump, events, err := readDump(t.Context(), writeFile(t, t.TempDir(), "dump.sql", content))
			require.NoError(t, err)
			require.Equal(t, testGTIDSet, strings.ReplaceAll(dump.GTIDSet.String(), "\n", ""))
			require.Equal(t, expectedEvents, events)
		})
	}
}

func TestEveryTruncationIsRefused(t *testing.T) {
	directory := t.TempDir()
	for length := range strings.Index(testDump, "*/;\n\n-- Dump completed") + 2 {
		for _, content := range []string{testDump[:length], compress(t, testDump[:length])} {
			_, _, err := readDump(t.Context(), writeFile(t, directory, "dump.sql", content))
			require.Error(t, err, "length %d", length)
			if length >= len(testHeader+testPosition) {
				require.Regexp(t, "truncated|DELIMITER must", err.Error(), "length %d", length)
			}
		}
	}
	compressed := compress(t, testDump)
	_, _, err := readDump(t.Context(), writeFile(t, directory, "dump.sql.gz", compressed[:len(compressed)-3]))
	require.ErrorIs(t, err, ErrTruncated)
}

func TestUnusableDumpsAreRefusedWithTheCause(t *testing.T) {
	replace := func(old, replacement string) string { return strings.Replace(testDump, old, replacement, 1) }
	for expected, content := range map[string]string{
		"records no GTID set":    replace(testPosition, ""),
		"character set \"utf8\"": replace("NAMES utf8mb4", "NAMES utf8"),
		"not in UTC":             replace("TIME_ZONE='+00:00'", "x=1"),
		"--where":                replace("LOCK TABLES", "-- WHERE:  id < 5\nLOCK TABLES"),
		"different GTID sets":    testDump + replace(":1-10", ":1-11"),
		"line 12, row 2":         replace("-2.5e3", "NOW()"),
		"mysqldump or mydumper":  replace("UNLOCK TABLES", "UPDATE t SET a = 1"),
		"end of the statement":   replace("'a''b')", "'a''b') ON DUPLICATE KEY UPDATE id = 1"),
		"CR line endings":        strings.ReplaceAll(testDump, "\n", "\r"),
		"UTF-16":                 "\xff\xfe-\x00-\x00",
	} {
		_, _, err := readDump(t.Context(), writeFile(t, t.TempDir(), "dump.sql", content))
		require.ErrorContains(t, err, expected)
	}
}

func TestANSIQuotedNameMayEndInBackslash(t *testing.T) {
	const statement = `CREATE PROCEDURE "p"() SELECT 'it\'s' AS "a\"`
	_, events, err := readDump(t.Context(), writeFile(t, t.TempDir(), "dump.sql", testHeader+testPosition+"SET sql_mode = 'ANSI_QUOTES';\n"+statement+";\n"+testFooter))
	require.NoError(t, err)
	require.Equal(t, []string{"shop ANSI_QUOTES: " + statement}, events)
}

func TestBlockedReadIsReported(t *testing.T) {
	path := filepath.Join(t.TempDir(), "dump.sql")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	result := make(chan error)
	go func() {
		_, err := Open(t.Context(), path)
		result <- err
	}()
	writer, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return strings.Contains(DescribeLongestWait(10*time.Millisecond), path) }, time.Minute, time.Millisecond)
	require.Empty(t, DescribeLongestWait(time.Hour))
	require.NoError(t, writer.Close())
	require.Error(t, <-result)
	require.NotContains(t, DescribeLongestWait(0), path)
}

func TestMydumperDirectory(t *testing.T) {
	const setup = "/*!40101 SET NAMES binary*/;\n/*!40103 SET TIME_ZONE='+00:00' */;\n"
	directory := t.TempDir()
	writeFile(t, directory, "shop-schema-create.sql", "CREATE DATABASE shop;")
	writeFile(t, directory, "shop.t-schema.sql", setup+"CREATE TABLE t (a text);")
	writeFile(t, directory, "shop.t.00000.sql.gz", compress(t, setup+"INSERT INTO `t` (`a`) VALUES\n(\"x\\\"\"),\n(CONVERT(\"{}\" USING UTF8MB4));\n"))
	writeFile(t, directory, "shop.a-schema.sql", "CREATE TABLE a (x int);")
	writeFile(t, directory, "shop.a-schema-view.sql", "CREATE VIEW a AS SELECT 1;")
	_, _, err := readDump(t.Context(), directory)
	require.ErrorIs(t, err, ErrTruncated)

	multilineSet := strings.Replace(testGTIDSet, ",", ",\n", 1)
	for _, metadata := range []string{
		"Started dump at: 1\nSHOW MASTER STATUS:\n\tLog: binlog.000001\n\tPos: 4\n\tGTID:" + multilineSet + "\n\nFinished dump at: 2\n",
		"# Started dump at: 1\n[source]\n# executed_gtid_set = \"" + testGTIDSet + "\"\n# Finished dump at: 2\n",
	} {
		writeFile(t, directory, "metadata", metadata)
		dump, events, err := readDump(t.Context(), directory)
		require.NoError(t, err)
		require.Equal(t, testGTIDSet, strings.ReplaceAll(dump.GTIDSet.String(), "\n", ""))
		require.Equal(t, []string{
			"shop ANSI_QUOTES: CREATE DATABASE shop", "shop ANSI_QUOTES: CREATE TABLE t (a text)", "shop ANSI_QUOTES: CREATE VIEW a AS SELECT 1", `shop.t: 3"x\""`, `shop.t: 3"{}"`,
		}, events)
	}
	writeFile(t, directory, "metadata", "Started dump at: 1\n\tGTID:\n\nFinished dump at: 2\n")
	_, _, err = readDump(t.Context(), directory)
	require.ErrorIs(t, err, ErrNoGTIDSet)
	writeFile(t, directory, "metadata", "Started dump at: 1\n\tGTID:"+testGTIDSet+"\n")
	_, _, err = readDump(t.Context(), directory)
	require.ErrorIs(t, err, ErrTruncated)
}

func FuzzScript(f *testing.F) {
	f.Add(testPosition + testBody + testFooter)
	f.Add("INSERT IGNORE INTO `d`.`t` (`a``b`,c) VALUES (x'00',CONVERT(\"\" USING UTF8MB4));")
	f.Fuzz(func(t *testing.T, content string) {
		handler := &recordingHandler{}
		s := script{path: "fuzz.sql"}
		if err := s.run(t.Context(), newSplitter(strings.NewReader(testHeader+content), 16), handler); err != nil {
			require.ErrorContains(t, err, "fuzz.sql, line ")
		}
		require.LessOrEqual(t, len(handler.events), len(content))
	})
}

func FuzzMetadata(f *testing.F) {
	f.Add("\tGTID:" + testGTIDSet + "\nFinished dump at: 2\n")
	f.Fuzz(func(t *testing.T, content string) {
		if set, err := parseMetadata(content); err == nil {
			require.Contains(t, content, "Finished dump at", "set %s", set)
		}
	})
}

func TestDumpThatIsReplacedAfterOpenIsRejected(t *testing.T) {
	directory := t.TempDir()
	dump, err := Open(t.Context(), writeFile(t, directory, "dump.sql", testDump))
	require.NoError(t, err)
	writeFile(t, directory, "dump.sql", strings.Replace(testDump, ":1-10,", ":1-20,", 1))
	handler := &recordingHandler{}
	require.ErrorContains(t, dump.Read(t.Context(), 1, handler), "different GTID sets")
	require.Empty(t, handler.events)
}
