"""Exercises PyMySQL through SQLAlchemy's ORM and schema reflection."""
import datetime
import decimal
import os

import sqlalchemy as sa
from sqlalchemy import orm
from sqlalchemy.dialects import mysql

Base = orm.declarative_base()


class Customer(Base):
    __tablename__ = "customer"
    id = sa.Column(sa.Integer, primary_key=True)
    name = sa.Column(sa.String(40), nullable=False, unique=True, comment="display name")
    profile = sa.Column(sa.JSON)
    active = sa.Column(sa.Boolean, server_default=sa.true())
    orders = orm.relationship("Order", passive_deletes=True, cascade="all, delete", order_by="Order.id")


class Order(Base):
    __tablename__ = "order"
    id = sa.Column(sa.BigInteger, primary_key=True)
    customer_id = sa.Column(sa.ForeignKey("customer.id", ondelete="CASCADE"), index=True)
    state = sa.Column(sa.Enum("open", "paid"), default="open")
    total = sa.Column(sa.Numeric(10, 2))
    placed = sa.Column(mysql.DATETIME(fsp=6))
    label = sa.Column(sa.LargeBinary)


def require_equal(expected, actual):
    assert expected == actual, f"expected {expected!r}, actual {actual!r}"


engine = sa.create_engine(
    "mysql+pymysql://{MYSQL_USER}:{MYSQL_PWD}@{MYSQL_HOST}:{MYSQL_TCP_PORT}/{MYSQL_DATABASE}?charset=utf8mb4".format(**os.environ),
    pool_pre_ping=True,
)
Base.metadata.create_all(engine)
placed = datetime.datetime(2024, 2, 29, 1, 2, 3, 456789)
with orm.Session(engine) as session:
    orders = [Order(total=decimal.Decimal(total), placed=placed, label=b"\x00\xff'") for total in ("1.10", "2.25")]
    session.add_all([Customer(name="Zoë 🚚", profile={"tags": ["a"], "level": 2}, orders=orders), Customer(name="Bo")])
    session.commit()
    customer = session.query(Customer).options(orm.joinedload(Customer.orders)).filter_by(name="zoe 🚚").one()
    require_equal(({"tags": ["a"], "level": 2}, True), (customer.profile, customer.active))
    require_equal((placed, b"\x00\xff'", "open"), (customer.orders[0].placed, customer.orders[0].label, customer.orders[0].state))
    totals = session.query(Customer.name, sa.func.sum(Order.total), sa.func.count(Order.id)).outerjoin(Order).group_by(Customer.id).order_by(Customer.name)
    require_equal([("Bo", None, 0), ("Zoë 🚚", decimal.Decimal("3.35"), 2)], totals.all())
    require_equal(1, session.query(Customer).filter(Customer.profile["level"].as_integer() == 2).count())
    require_equal(["Bo"], [row.name for row in session.query(Customer).filter(~Customer.orders.any())])
    session.query(Order).order_by(Order.id).with_for_update().first().state = "paid"
    try:
        with session.begin_nested():
            session.add(Customer(name="BO"))
        raise AssertionError("expected a duplicate key error")
    except sa.exc.IntegrityError as error:
        require_equal(1062, error.orig.args[0])
    session.commit()
    require_equal([("paid",), ("open",)], session.query(Order.state).order_by(Order.id).all())
    upsert = mysql.insert(Customer).values(name="Bo", active=False)
    require_equal(2, session.execute(upsert.on_duplicate_key_update(active=upsert.inserted.active)).rowcount)
    session.query(Customer).filter(Customer.name.like("Z%")).delete(synchronize_session=False)
    session.commit()
    require_equal(0, session.query(Order).count())

inspector = sa.inspect(engine)
require_equal(["customer", "order"], inspector.get_table_names())
require_equal(["INTEGER", "VARCHAR(40)", "JSON", "TINYINT"], [str(column["type"]) for column in inspector.get_columns("customer")])
require_equal("display name", inspector.get_columns("customer")[1]["comment"])
require_equal([("customer", {"ondelete": "CASCADE"})], [(key["referred_table"], key["options"]) for key in inspector.get_foreign_keys("order")])
require_equal([["customer_id"]], [index["column_names"] for index in inspector.get_indexes("order")])
Base.metadata.drop_all(engine)
require_equal([], sa.inspect(engine).get_table_names())
print("passed")
