package traffic

import (
	"context"
	_ "embed"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/bench/harness"
	"github.com/transload/transload/internal/mysql/sqlclient"
)

//go:embed shapes/schema.sql
var shapeSchema string

const (
	accountCount, categoryCount, tagCount = 2000, 200, 500
	// The rows of each table are spread over dayCount days from firstDay, in the order of their ids.
	firstDay, dayCount = "2021-01-01", 1000
)

// shapeData describes the database that the query shapes read.
type shapeData struct {
	seed                                uint64
	orderCount, userCount, productCount int
}

func newShapeData(seed uint64, orderCount int) shapeData {
	return shapeData{seed, orderCount, max(orderCount/10, 1), max(orderCount/40, 1)}
}

func (d shapeData) getDatabase() string { return fmt.Sprintf("shapes_%d_%d", d.seed, d.orderCount) }

// generatedTable has the select list that computes the row with the number i.
type generatedTable struct {
	name     string
	rowCount int
	values   []string
}

// listTables returns skewed data: a few users and products have most references, and only the latest orders and jobs are unfinished.
func (d shapeData) listTables() []generatedTable {
	salt := 0
	fraction := func() string {
		salt++
		return fmt.Sprintf("CRC32(MD5(CONCAT(i, ' %d %d'))) / 4294967296e0", d.seed, salt)
	}
	uniform := func(count int) string { return fmt.Sprintf("(1 + FLOOR(%s * %d))", fraction(), count) }
	skewed := func(count int) string { return fmt.Sprintf("(1 + FLOOR(POW(%s, 2.5) * %d))", fraction(), count) }
	date := func(rowCount int) string {
		return fmt.Sprintf("'%s' + INTERVAL i * %d DIV %d SECOND", firstDay, dayCount*24*3600, rowCount)
	}
	orders, users, products, jobs := d.orderCount, d.userCount, d.productCount, d.orderCount/4
	return []generatedTable{
		{"accounts", accountCount, []string{"i, CONCAT('account', i)", "ELT(" + skewed(3) + ", 'free', 'team', 'business')"}},
		{"users", users, []string{"i", skewed(accountCount), "CONCAT('user', i, '@example.com'), CONCAT('name', i)",
			"ELT(" + skewed(6) + ", 'US', 'DE', 'GB', 'JP', 'BR', 'FR'), i % 10 > 0, NULLIF(i DIV 8, 0)", date(users), "IF(i % 200 = 0, " + date(users) + ", NULL)"}},
		{"profiles", users, []string{"i, REPEAT(MD5(i), 8), JSON_OBJECT('theme', CONCAT('theme', i % 7), 'groups', JSON_ARRAY(i % 50, i % 31))"}},
		{"categories", categoryCount, []string{"i, NULLIF(i DIV 4, 0), CONCAT('category', i)"}},
		{"products", products, []string{"i", skewed(categoryCount), "CONCAT('SKU', i), MD5(i)", uniform(20000) + " / 100, i % 40"}},
		{"orders", orders, []string{"i", skewed(users),
			fmt.Sprintf("CASE WHEN i > %d THEN 'new' WHEN i > %d THEN 'paid' WHEN i %% 33 = 0 THEN 'canceled' ELSE 'done' END", orders-orders/1000, orders-orders/100),
			uniform(100000) + " / 100, IF(i % 100 = 0, i % 977, NULL), MD5(i), SHA1(i)", date(orders)}},
		{"items", orders * 3 / 2, []string{"i, CEIL(i / 1.5)", skewed(products), uniform(5), uniform(20000) + " / 100"}},
		{"comments", orders / 2, []string{"i, IF(i % 4 = 0, 'Order', 'Product')", "IF(i % 4 = 0, " + uniform(orders) + ", " + skewed(products) + ")", skewed(users),
			"NULLIF(" + uniform(6) + ", 6), SHA1(i)"}},
		{"tags", tagCount, []string{"i, CONCAT('tag', i)"}},
		{"product_tags", 5 * products, []string{"(i + 4) DIV 5", "i % 5 * 100 + " + skewed(100)}},
		{"product_meta", 10 * products, []string{"i, (i + 9) DIV 10, CONCAT('key', i % 10)", uniform(1000)}},
		{"jobs", jobs, []string{"i", "CONCAT('queue', " + skewed(8) + ")", fmt.Sprintf("IF(i > %d, 'ready', IF(i %% 1000 = 0, 'failed', 'done'))", jobs-jobs/500), uniform(3), date(jobs)}},
	}
}

// load creates the database, unless an earlier run with the same seed and size has completed it.
func (d shapeData) load(ctx context.Context, endpoint sqlclient.Endpoint) error {
	const rowsPerInsert, connectionCount = 10_000, 4
	use := "USE " + d.getDatabase()
	if harness.Execute(ctx, endpoint, use, "SELECT * FROM load_completed") == nil {
		return nil
	}
	definitions := strings.Split(strings.TrimSuffix(shapeSchema, ";\n"), ";\n")
	if err := harness.Execute(ctx, endpoint, append([]string{"CREATE DATABASE " + d.getDatabase() + " COLLATE utf8mb4_0900_ai_ci", use}, definitions...)...); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(connectionCount)
	var names []string
	for _, table := range d.listTables() {
		names = append(names, table.name)
		for first := 1; first <= table.rowCount; first += rowsPerInsert {
			group.Go(func() error {
				return harness.Execute(groupContext, endpoint, use, fmt.Sprintf("INSERT INTO %s SELECT %s FROM (SELECT n + %d AS i FROM numbers) numbered WHERE i <= %d",
					table.name, strings.Join(table.values, ", "), first, table.rowCount))
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return harness.Execute(ctx, endpoint, use, "ANALYZE TABLE "+strings.Join(names, ", "), "CREATE TABLE load_completed (id INT PRIMARY KEY)")
}

var shapePlaceholder = regexp.MustCompile(`\{[a-z ]+\}`)

// fillShape replaces the placeholders of shape. {day} has one value in a statement.
func (d shapeData) fillShape(random *rand.Rand, shape string) string {
	const hotCount, minListLength, maxListLength = 10, 5, 30
	start, _ := time.Parse(time.DateOnly, firstDay) // The constant is valid.
	day := start.AddDate(0, 0, random.IntN(dayCount)).Format(time.DateOnly)
	counts := map[string]int{"user": d.userCount, "order": d.orderCount, "product": d.productCount, "account": accountCount, "category": categoryCount,
		"hot user": hotCount, "hot product": hotCount}
	return shapePlaceholder.ReplaceAllStringFunc(shape, func(placeholder string) string {
		name, idCount := strings.Trim(placeholder, "{}"), 1
		switch name {
		case "day":
			return day
		case "status":
			return []string{"new", "paid", "canceled", "done"}[random.IntN(4)]
		case "skewed user":
			return strconv.Itoa(int(math.Pow(float64(d.userCount), random.Float64())))
		case "users", "orders", "products":
			name, idCount = strings.TrimSuffix(name, "s"), minListLength+random.IntN(maxListLength-minListLength)
		}
		ids := make([]string, idCount)
		for i := range ids {
			ids[i] = strconv.Itoa(1 + random.IntN(counts[name]))
		}
		return strings.Join(ids, ", ")
	})
}
