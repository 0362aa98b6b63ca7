from django.conf import settings
from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [migrations.swappable_dependency(settings.AUTH_USER_MODEL)]
    operations = [
        migrations.CreateModel("Label", [("id", models.AutoField(primary_key=True)), ("name", models.SlugField(unique=True))]),
        migrations.CreateModel("Product", [
            ("id", models.AutoField(primary_key=True)),
            ("name", models.CharField(max_length=20)),
            ("price", models.IntegerField(null=True)),
            ("obsolete", models.TextField(null=True)),
            ("created", models.DateTimeField()),
            ("owner", models.ForeignKey(settings.AUTH_USER_MODEL, on_delete=models.CASCADE)),
            ("tags", models.ManyToManyField("Label")),
        ]),
    ]
