from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("shop", "0001_initial")]
    operations = [
        migrations.RenameModel("Label", "Tag"),
        migrations.RenameField("product", "name", "title"),
        migrations.AlterField("product", "title", models.CharField(max_length=80, db_index=True)),
        migrations.AlterField("product", "price", models.DecimalField(max_digits=10, decimal_places=2, default=0), preserve_default=False),
        migrations.AlterField("product", "id", models.BigAutoField(primary_key=True)),
        migrations.AddField("product", "stock", models.PositiveIntegerField(default=0)),
        migrations.AddField("product", "details", models.JSONField(null=True)),
        migrations.RemoveField("product", "obsolete"),
        migrations.AlterUniqueTogether("product", {("owner", "title")}),
    ]
