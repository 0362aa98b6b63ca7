"""Runs Django's own migrations and an application's, forward over existing rows and backward, and uses the ORM."""
import datetime
import io
import os
from decimal import Decimal

import django
import pymysql
from django.conf import settings

pymysql.install_as_MySQLdb()
settings.configure(
    SECRET_KEY="test",
    USE_TZ=True,
    TIME_ZONE="UTC",
    DEFAULT_AUTO_FIELD="django.db.models.BigAutoField",
    INSTALLED_APPS=["django.contrib.contenttypes", "django.contrib.auth", "django.contrib.sessions", "shop"],
    DATABASES={"default": {
        "ENGINE": "django.db.backends.mysql",
        "NAME": os.environ["MYSQL_DATABASE"],
        "USER": os.environ["MYSQL_USER"],
        "PASSWORD": os.environ["MYSQL_PWD"],
        "HOST": os.environ["MYSQL_HOST"],
        "PORT": os.environ["MYSQL_TCP_PORT"],
        "OPTIONS": {"charset": "utf8mb4"},
    }},
)
django.setup()

from django.contrib.auth.models import Permission, User
from django.core.management import call_command
from django.db import DatabaseError, IntegrityError, connection, transaction
from django.db.models import Avg, Count, Exists, F, OuterRef, Q, Subquery, Sum, Window
from django.db.models.functions import Rank, TruncMonth
from shop.models import Product, Tag


def require_equal(expected, actual):
    assert expected == actual, f"expected {expected!r}, actual {actual!r}"


def require_titles(expected, products):
    require_equal(expected, list(products.order_by("title").values_list("title", flat=True)))


def require_error(error_class, action):
    try:
        with transaction.atomic():
            action()
    except error_class:
        return
    raise AssertionError(f"expected {error_class.__name__}")


call_command("migrate", "auth", verbosity=0)
call_command("migrate", "shop", "0001", verbosity=0)
owner = User.objects.create_user("ada", "ada@example.com", "password")
with connection.cursor() as cursor:
    cursor.execute("INSERT INTO shop_product (name, price, created, owner_id) VALUES ('Old', NULL, '2023-12-31', %s)", [owner.id])
call_command("migrate", verbosity=0)
require_equal([("Old", Decimal("0.00"), 0)], list(Product.objects.values_list("title", "price", "stock")))

created = datetime.datetime(2024, 2, 29, 12, 0, 0, 5, tzinfo=datetime.timezone.utc)
Product.objects.bulk_create([
    Product(title="Crate", price=Decimal("9.99"), stock=5, details={"size": {"width": 2}}, created=created, owner=owner),
    Product(title="Pallet", price=Decimal("20.01"), stock=1, details={"wood": True}, created=created, owner=owner),
])
crate = Product.objects.select_related("owner").get(title__iexact="CRATE")
require_equal((created, "ada"), (crate.created, crate.owner.username))
crate.tags.set([Tag.objects.get_or_create(name=name)[0] for name in ("wood", "small")])
owner.user_permissions.add(Permission.objects.get(codename="add_product"))
require_equal(True, User.objects.get(id=owner.id).has_perm("shop.add_product"))

products = Product.objects
require_equal({"total": Decimal("69.96"), "mean": Decimal("10")}, products.aggregate(total=Sum(F("price") * F("stock")), mean=Avg("price")))
require_titles(["Crate"], products.annotate(tag_count=Count("tags")).filter(tag_count__gt=1))
require_titles(["Crate", "Old"], products.filter(Q(title__contains="rat") | Q(created__year=2023)))
require_titles([], products.filter(title__contains="RAT"))
require_titles(["Pallet"], products.filter(title__iregex="^p.*T$", details__has_key="wood"))
require_titles(["Crate"], products.filter(details__size__width=2))
require_titles(["Old", "Pallet"], products.filter(~Exists(Tag.objects.filter(product=OuterRef("pk")))))
require_titles(["Pallet"], products.filter(price=Subquery(products.order_by("-price").values("price")[:1])))
require_equal([3, 2, 1], [product.rank for product in products.annotate(rank=Window(Rank(), order_by=F("price").desc())).order_by("price")])
require_equal([1, 2], [row["count"] for row in products.values(month=TruncMonth("created")).annotate(count=Count("id")).order_by("month")])
require_equal([2, 0, 0], [len(product.tags.all()) for product in products.prefetch_related("tags").order_by("title")])

with transaction.atomic():
    locked = list(products.select_for_update(skip_locked=True).order_by("title"))
    require_equal(1, products.filter(id=crate.id).update(stock=F("stock") - 2))
    require_error(IntegrityError, lambda: products.create(title="crate", price=1, created=created, owner=owner))
    require_error(DatabaseError, lambda: products.update(stock=F("stock") - 1))
    for product in locked:
        product.price += 1
    products.bulk_update(locked, ["price"])
require_equal([(Decimal("10.99"), 3), (Decimal("1.00"), 0), (Decimal("21.01"), 1)], list(products.order_by("title").values_list("price", "stock")))

inspected = io.StringIO()
call_command("inspectdb", "shop_product", stdout=inspected)
assert "unique_together = (('owner', 'title'),)" in inspected.getvalue() and "ForeignKey('AuthUser'" in inspected.getvalue(), inspected.getvalue()
owner.delete()
require_equal(0, products.count())
call_command("flush", interactive=False, verbosity=0)
call_command("migrate", "shop", "zero", verbosity=0)
require_equal([], [name for name in connection.introspection.table_names() if name.startswith("shop_")])
print("passed")
