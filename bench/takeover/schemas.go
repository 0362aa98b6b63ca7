package takeover

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"

	"github.com/transload/transload/internal/testenv/workload"
)

// tableShape is a generated table with the columns id and version, and the transaction that an application runs on it.
type tableShape struct {
	name, columns string
	// indexes are added after the rows, which is faster. That does not rebuild the table.
	indexes string
	// values are the columns after id and version, as expressions of the id n and of h, a seeded hash of n in 32 hex digits.
	values string
	// assignments are made by each update, besides incrementing version.
	assignments string
	// rowBytes is the approximate mean size of a row as text.
	rowBytes int64
	// rangeLength, if not 0, makes the transaction an update of that many consecutive rows at a uniformly random position.
	rangeLength int64
	// keyCondition selects a row by the expressions of h in its primary key. It is empty if rows are selected by id.
	keyCondition string
}

var (
	// narrowShape has three indexes whose order is unrelated to that of the primary key.
	narrowShape = tableShape{
		name: "payments",
		columns: `account_id INT NOT NULL, reference CHAR(32) NOT NULL, amount DECIMAL(12,2) NOT NULL, state ENUM('new','paid','refunded') NOT NULL,
			booked_at DATETIME NOT NULL, PRIMARY KEY (id)`,
		indexes: "ADD KEY by_account (account_id), ADD UNIQUE KEY by_reference (reference), ADD KEY by_time (booked_at)",
		values: `CRC32(h) % 10000000, h, CRC32(LEFT(h, 9)) % 1000000 / 100, 1 + n % 3,
			'2020-01-01' + INTERVAL CRC32(LEFT(h, 12)) % 200000000 SECOND`,
		assignments: "state = 'paid', booked_at = booked_at + INTERVAL 1 HOUR",
		rowBytes:    78,
	}
	// documentShape has JSON documents of about 100 values.
	documentShape = tableShape{
		name:        "documents",
		columns:     "owner_id INT NOT NULL, body JSON NOT NULL, PRIMARY KEY (id)",
		indexes:     "ADD KEY by_owner (owner_id)",
		values:      "CRC32(h) % 100000, " + formatDocumentExpression(),
		assignments: "body = JSON_SET(body, '$.revision', version)",
		rowBytes:    1600,
	}
	keylessShape = tableShape{
		name:        "audit_log",
		columns:     "logged_at TIMESTAMP NOT NULL, actor VARCHAR(16) NOT NULL, message VARCHAR(255) NOT NULL",
		indexes:     "ADD KEY by_id (id)",
		values:      "FROM_UNIXTIME(1600000000 + n DIV 10), LEFT(h, 3), CONCAT('changed the delivery address of order ', n, ' in session ', SHA2(h, 512))",
		assignments: "actor = 'anonymized'",
		rowBytes:    215,
	}
	// wideShape has updates whose minimal row images are a hundredth of the row.
	wideShape = tableShape{
		name:        "profiles",
		columns:     "owner_id INT NOT NULL, visit_count INT NOT NULL, content TEXT NOT NULL, PRIMARY KEY (id)",
		indexes:     "ADD KEY by_owner (owner_id)",
		values:      "CRC32(h) % 100000, 0, HEX(AES_ENCRYPT(REPEAT(h, 58), h, h))",
		assignments: "visit_count = visit_count + 1",
		rowBytes:    3750,
		rangeLength: 50,
	}
	// fragmentedShape has a composite case-insensitive key, and is inserted in random key order. A few tenants have most rows.
	fragmentedShape = tableShape{
		name:         "articles",
		columns:      "tenant VARCHAR(32) NOT NULL, slug VARCHAR(64) NOT NULL, view_count INT NOT NULL, content TEXT NOT NULL, PRIMARY KEY (tenant, slug)",
		indexes:      "ADD UNIQUE KEY by_id (id)",
		values:       fragmentedKey + ", 0, HEX(AES_ENCRYPT(REPEAT(h, 20 + CRC32(h) % 60), h, h))",
		assignments:  "view_count = view_count + 1",
		rowBytes:     3250,
		keyCondition: "(tenant, slug) = (" + fragmentedKey + ")",
	}
	// largeValueShape has values of 4 to 256 kB, and one of 32 MB in 5,000.
	largeValueShape = tableShape{
		name:    "attachments",
		columns: "file_name VARCHAR(64) NOT NULL, content LONGBLOB NOT NULL, PRIMARY KEY (id)",
		// The hex digits of a CBC ciphertext compress to half, and not against other rows.
		values:      "h, HEX(AES_ENCRYPT(REPEAT(h, IF(n % 5000 = 0, 500000, 64 + CRC32(h) % 16 * (CRC32(h) % 16) * 17)), h, h))",
		assignments: "file_name = REVERSE(file_name)",
		rowBytes:    95_000,
	}
)

const (
	freightSchemaName = "freight"
	// manySchemaName has manyTableCount tables of every shape. The size of table i is proportional to 1/i.
	manySchemaName = "many"
	manyTableCount = 300

	// fragmentedKey spells each tenant in two ways that the collation treats as equal.
	fragmentedKey = "CONCAT(IF(CRC32(h) % 2, 'Tenant-', 'TENANT-'), FLOOR(POW(CRC32(LEFT(h, 8)) % 1000 / 100, 3))), TO_BASE64(UNHEX(h))"
)

var (
	schemaNames = []string{freightSchemaName, "narrow", "fragmented", manySchemaName, "json", "keyless", "wide", "large", "mixed"}
	// shapesBySchema lists tables that share the schema's bytes equally, except for manySchemaName.
	shapesBySchema = map[string][]tableShape{
		"narrow": {narrowShape}, "json": {documentShape}, "keyless": {keylessShape}, "wide": {wideShape}, "large": {largeValueShape},
		"fragmented":   {fragmentedShape},
		"mixed":        {narrowShape, documentShape, keylessShape, largeValueShape},
		manySchemaName: {wideShape, narrowShape, fragmentedShape, documentShape, keylessShape, largeValueShape},
	}
	hashVariablePattern = regexp.MustCompile(`\bh\b`)
)

func formatDocumentExpression() string {
	const itemCount = 19
	items := make([]string, itemCount)
	for index := range items {
		items[index] = fmt.Sprintf(`'{"sku":"', MID(h, %[1]d, 8), '","count":', CRC32(MID(h, %[1]d, 2)) %% 100, ',"price":', CRC32(MID(h, %[1]d, 4)) %% 100000 / 100,
			',"gift":false,"bin":"', MID(h, %[1]d, 3), '"}'`, index+1)
	}
	return `CONCAT('{"order":', n, ',"revision":0,"token":"', h, '","coupon":null,"items":[', ` + strings.Join(items, ", ',', ") + `, ']}')`
}

// formatInsert inserts one row for each value of the column n of idQuery.
func (s tableShape) formatInsert(seed uint64, idQuery string) string {
	// The LIMIT makes MySQL compute each hash once.
	return fmt.Sprintf("INSERT INTO %s SELECT n, 0, %s FROM (SELECT n, MD5(CONCAT(%d, ':', n)) AS h FROM (%s) AS ids LIMIT 1000000000) AS hashes",
		s.name, s.values, seed, idQuery)
}

// formatTransaction updates one of the first rowCount rows, a few of which are far busier than the rest, and inserts newID.
func (s tableShape) formatTransaction(seed uint64, random *rand.Rand, rowCount, newID int64) []string {
	update := fmt.Sprintf("UPDATE %s SET version = version + 1, %s", s.name, s.assignments)
	if s.rangeLength > 0 {
		firstID := 1 + random.Int64N(rowCount)
		return []string{fmt.Sprintf("%s WHERE id BETWEEN %d AND %d", update, firstID, firstID+s.rangeLength-1)}
	}
	id := workload.DrawSkewedID(random, rowCount)
	condition := fmt.Sprint("id = ", id)
	if s.keyCondition != "" {
		condition = hashVariablePattern.ReplaceAllString(s.keyCondition, fmt.Sprintf("MD5('%d:%d')", seed, id))
	}
	return []string{
		update + " WHERE " + condition,
		generatorSetup,
		s.formatInsert(seed, fmt.Sprintf("SELECT %d AS n", newID)),
	}
}
